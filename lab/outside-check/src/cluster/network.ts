import { createSocket, type RemoteInfo, type Socket as UdpSocket } from 'node:dgram';
import { once } from 'node:events';
import { createServer } from 'node:http';
import { type AddressInfo, connect, type Socket } from 'node:net';
import type { Duplex } from 'node:stream';
import { chance, sleep } from '../util.js';

export interface End {
  site: string;
  name: string;
}

export type Cut = (from: End, to: End) => boolean;

/** What a link does to datagrams. A share `loss` is lost, `burst` in a row. */
export interface Weather {
  on: Cut;
  loss: number;
  burst?: number;
  duplicate?: number;
  jitterMs?: number;
}

const EVERYDAY: Weather = { on: () => true, loss: 0.01 };

/**
 * An HTTP CONNECT proxy and a UDP relay for each process. A cut closes nothing: as on a dark link
 * under TCP, bytes wait, and arrive late if the connection is still there when it heals. Datagrams
 * are lost, as 1% of them always are.
 */
export class Network {
  readonly cuts = new Set<Cut>();
  readonly weather = new Set<Weather>();
  readonly datagrams = { carried: 0, lost: 0 };
  readonly replicas = new Map<string, End>();
  private readonly udpSenders = new Map<string, End>();
  private readonly leftOfBurst = new Map<string, number>();
  private readonly tunnels = new Set<{ from: End; to: End; socket: Duplex }>();

  constructor(private readonly roundTripMs: (a: string, b: string) => number) {}

  async proxyFor(from: End): Promise<string> {
    const server = createServer().listen(0, '127.0.0.1');
    server.on('connect', (request, socket) => this.tunnel(from, request.url ?? '', socket));
    await once(server, 'listening');
    const { port } = server.address() as AddressInfo;
    const relay = createSocket('udp4').bind(port, '127.0.0.1');
    try {
      await once(relay, 'listening');
    } catch {
      server.close();
      return this.proxyFor(from);
    }
    relay.on('message', (packet, sender) => this.forward(relay, from, packet, sender));
    return `127.0.0.1:${port}`;
  }

  /** Breaks the connections, so that whatever was on its way is lost. */
  reset(which: Cut): void {
    for (const { from, to, socket } of this.tunnels) {
      if (which(from, to) || which(to, from)) socket.destroy();
    }
  }

  /** A datagram's header names its recipient on the way in, and its sender on the way out. */
  private forward(relay: UdpSocket, from: End, packet: Buffer, sender: RemoteInfo): void {
    if (packet.length < 10) return;
    this.udpSenders.set(`${sender.address}:${sender.port}`, from);
    const [host, port] = [packet.subarray(4, 8).join('.'), packet.readUInt16BE(8)];
    const to = this.replicas.get(`${host}:${port}`) ?? this.udpSenders.get(`${host}:${port}`);
    if (!to) return;
    packet.set(sender.address.split('.').map(Number), 4);
    packet.writeUInt16BE(sender.port, 8);
    const covering = [...this.weather].filter(({ on }) => on(from, to));
    const weather = covering.sort((a, b) => b.loss - a.loss)[0] ?? EVERYDAY;
    if (this.loses(`${from.name} ${to.name}`, weather)) return void this.datagrams.lost++;
    this.datagrams.carried++;
    for (let copies = chance(weather.duplicate ?? 0) ? 2 : 1; copies > 0; copies--) {
      const delay = this.delay(from, to) + Math.random() * (weather.jitterMs ?? 0);
      setTimeout(() => this.isCut(from, to) || relay.send(packet, port, host), delay);
    }
  }

  private loses(path: string, { loss, burst = 1 }: Weather): boolean {
    const left = this.leftOfBurst.get(path) || (chance(loss / burst) ? burst : 0);
    this.leftOfBurst.set(path, Math.max(0, left - 1));
    return left > 0;
  }

  private delay(from: End, to: End): number {
    return from.site === to.site ? 0 : this.roundTripMs(from.site, to.site) / 2;
  }

  private isCut(from: End, to: End): boolean {
    return [...this.cuts].some((cut) => cut(from, to));
  }

  private async tunnel(from: End, address: string, near: Duplex): Promise<void> {
    near.on('error', () => near.destroy());
    const to = this.replicas.get(address);
    if (!to) return void near.destroy();
    await this.lit(from, to);
    await this.lit(to, from);
    if (near.destroyed) return;
    const far: Socket = connect({ host: '127.0.0.1', port: +address.split(':')[1], noDelay: true });
    const tunnel = { from, to, socket: near };
    this.tunnels.add(tunnel);
    near.on('close', () => this.tunnels.delete(tunnel));
    far.on('error', () => far.destroy());
    far.on('connect', () => near.write('HTTP/1.1 200 OK\r\n\r\n'));
    this.relay(near, far, from, to);
    this.relay(far, near, to, from);
  }

  private relay(source: Duplex, target: Duplex, from: End, to: End): void {
    const delay = this.delay(from, to);
    let inOrder = Promise.resolve();
    const deliver = (action: () => void) => {
      const due = Date.now() + delay;
      inOrder = inOrder.then(async () => {
        if (due > Date.now()) await sleep(due - Date.now());
        await this.lit(from, to);
        action();
      });
    };
    source.on('data', (chunk) => deliver(() => target.write(chunk)));
    source.on('end', () => source.destroy());
    source.on('close', () => deliver(() => target.end(() => target.destroy())));
  }

  private async lit(from: End, to: End): Promise<void> {
    while (this.isCut(from, to)) await sleep(50);
  }
}
