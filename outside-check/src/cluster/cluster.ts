import { execFile } from 'node:child_process';
import { randomInt } from 'node:crypto';
import { mkdirSync, readFileSync } from 'node:fs';
import { request } from 'node:https';
import { createServer } from 'node:net';
import { text } from 'node:stream/consumers';
import type { PeerCertificate } from 'node:tls';
import { checkout, type Federation, type Site } from '../api.js';
import { must, range, until } from '../util.js';
import { Network } from './network.js';
import { custody, Process } from './process.js';

export const ZONES = ['z01', 'z02', 'z03'];
export const SITES = [...ZONES, 'sink'];

/** The sites lie on a line, at these round trips from its start. */
const PLACE_MS: Record<string, number> = { z01: 0, sink: 10, z02: 60, z03: 340 };

/** Reclaims come as short cuts heal, and so race the envelopes that the cuts held up. */
const NODE = ['node', '--set=reclaim_after_ms=4000'];

/** Three zones and a sink on loopback, set up as docs/deploying.md says. */
export class Cluster {
  readonly network = new Network((a, b) => Math.abs(PLACE_MS[a] - PLACE_MS[b]));
  readonly replicas: Process[] = [];
  readonly workers: Process[] = [];
  readonly home: string;
  private readonly sites = new Map<string, Site>();
  private spareAddresses: string[] = [];

  constructor(readonly dir: string) {
    this.home = `${dir}/home`;
    mkdirSync(`${dir}/logs`);
  }

  get processes(): Process[] {
    return [...this.replicas, ...this.workers];
  }

  async start(): Promise<void> {
    this.spareAddresses = await freeAddresses(SITES.length * 3 + 2);
    for (const site of SITES) await this.succeed('init', site, ...this.spareAddresses.splice(0, 3));
    await this.succeed(
      'federation',
      'add',
      ...SITES.map((site) => `${this.home}/${site}/site.json`),
    );
    for (const site of SITES) await this.startReplicas(site);
    for (const [index, zone] of [...ZONES, ZONES[0]].entries()) {
      const jar = `--jobs=${checkout}outside-check/build/job.jar`;
      this.workers.push(await this.process(zone, `worker-${index + 1}`, 'worker', 'worker', jar));
    }
    for (const worker of this.workers) worker.start();
    await this.ready(this.replicas);
  }

  /** Starts two more replicas, which wait for `custody replica apply`. */
  async addReplicas(site: string): Promise<void> {
    await this.succeed('replica', 'add', site, ...this.spareAddresses.splice(0, 2));
    await this.startReplicas(site);
  }

  federation(): Federation {
    return JSON.parse(readFileSync(`${this.home}/federation.json`, 'utf8'));
  }

  addresses(site: string): string[] {
    return must(this.sites.get(site)).replicas.map((replica) => replica.address);
  }

  replicasOf(site: string): Process[] {
    return this.replicas.filter((replica) => replica.site === site);
  }

  tls(site: string, as: string) {
    return {
      ca: Buffer.from(must(this.sites.get(site)).tlsAuthority),
      key: readFileSync(`${this.home}/${as}/tls.key`),
      cert: readFileSync(`${this.home}/${as}/tls.crt`),
      checkServerIdentity: (_host: string, { subject }: PeerCertificate) =>
        subject.O === site && subject.OU === 'peer' ? undefined : new Error(`not ${site}`),
    };
  }

  /** Asks one replica over HTTP/JSON. Gives the body of a 200, and otherwise nothing. */
  http(replica: Process, path: string, body?: object, timeoutMs = 2000) {
    const address = this.addresses(replica.site)[this.replicasOf(replica.site).indexOf(replica)];
    return new Promise<string | undefined>((resolve) => {
      const options = {
        ...this.tls(replica.site, `${replica.site}/operator`),
        method: body ? 'POST' : 'GET',
        headers: { 'content-type': 'application/json' },
        signal: AbortSignal.timeout(timeoutMs),
      };
      request(`https://127.0.0.1:${+address.split(':')[1] + 1}${path}`, options, async (reply) => {
        const answer = await text(reply).catch(() => undefined);
        resolve(reply.statusCode === 200 ? answer : undefined);
      })
        .on('error', () => resolve(undefined))
        .end(body && JSON.stringify(body));
    });
  }

  async ready(replicas: Process[], path = '/readyz'): Promise<void> {
    for (const replica of replicas) {
      await until(`${path} of ${replica.name}`, () => this.http(replica, path));
    }
  }

  leader(site: string): Promise<Process> {
    return until(`a leader of ${site}`, async () => {
      for (const replica of this.replicasOf(site)) {
        const health = await this.http(replica, '/healthz');
        if (health && JSON.parse(health).role === 'LEADER') return replica;
      }
    });
  }

  command(...args: string[]): Promise<{ code: number; output: string }> {
    const env = { ...process.env, CUSTODY_HOME: this.home };
    return new Promise((resolve) =>
      execFile(custody, args, { env }, (error, out, err) =>
        resolve({ code: error ? Number(error.code ?? -1) : 0, output: out + err }),
      ),
    );
  }

  async succeed(...args: string[]): Promise<void> {
    const { code, output } = await this.command(...args);
    if (code !== 0) throw new Error(`custody ${args.join(' ')}: ${output}`);
  }

  private async startReplicas(name: string): Promise<void> {
    const site: Site = JSON.parse(readFileSync(`${this.home}/${name}/site.json`, 'utf8'));
    this.sites.set(name, site);
    for (const { number, address } of site.replicas.slice(this.replicasOf(name).length)) {
      const dir = `replica-${number}`;
      const replica = await this.process(name, dir, dir, ...(name === 'sink' ? ['sink'] : NODE));
      this.replicas.push(replica);
      this.network.replicas.set(address, replica);
      replica.start();
    }
  }

  private async process(site: string, name: string, keys: string, ...command: string[]) {
    const dir = `${this.home}/${site}/${keys}`;
    const proxy = await this.network.proxyFor({ site, name: `${site}/${name}` });
    const args = [
      ...command,
      `--dir=${dir}`,
      `--federation=${this.home}/federation.json`,
      `--proxy=${proxy}`,
      '--proxy-own-site',
    ];
    return new Process(site, `${site}/${name}`, dir, args, `${this.dir}/logs/${site}-${name}.log`);
  }
}

/** Below the kernel's own range, so that no outgoing connection takes a dead replica's port. */
async function freeAddresses(count: number): Promise<string[]> {
  const isFree = (port: number) =>
    new Promise<boolean>((resolve) => {
      const server = createServer().on('error', () => resolve(false));
      server.listen(port, '127.0.0.1', () => server.close(() => resolve(true)));
    });
  for (;;) {
    const base = randomInt(10_000, 30_000);
    const free = await Promise.all(range(count * 2).map((offset) => isFree(base + offset)));
    if (free.every(Boolean)) return range(count).map((n) => `127.0.0.1:${base + n * 2}`);
  }
}
