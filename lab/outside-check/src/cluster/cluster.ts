import { execFile } from 'node:child_process';
import { createPrivateKey, randomInt, X509Certificate } from 'node:crypto';
import { mkdirSync, readFileSync } from 'node:fs';
import { type RequestOptions, request } from 'node:https';
import { createServer } from 'node:net';
import { text } from 'node:stream/consumers';
import type { PeerCertificate } from 'node:tls';
import { checkout, type Federation, type Site } from '../api.js';
import { homeOf, shardNames } from '../shards.js';
import { must, range, until } from '../util.js';
import type { Clocks } from './clocks.js';
import { Network } from './network.js';
import { NICENESS, Process } from './process.js';

export const ZONES = ['z01', 'z02', 'z03'];

/** The sites lie on a line, at these round trips from its start. */
const PLACE_MS: Record<string, number> = { z01: 0, sink: 10, z02: 60, z03: 340 };
const placeMs = (site: string) => PLACE_MS[site] ?? PLACE_MS.sink;

/** Reclaims come as short cuts heal, and so race the envelopes that the cuts held up. */
const NODE = ['node', '--set=reclaim_after_ms=4000'];

/** Its times are the client's, just around the exchange. */
interface HttpReply {
  status?: number;
  location?: string;
  body: string;
  sentAt: number;
  answeredAt: number;
}

/** Three zones and a sink: on loopback, set up as docs/deploying.md says, or borrowed. */
export class Cluster {
  readonly network = new Network((a, b) => Math.abs(placeMs(a) - placeMs(b)));
  replicas: Process[] = [];
  readonly workers: Process[] = [];
  readonly shards: string[];
  readonly sites: string[];
  /** Every process that was ever started. */
  readonly everyProcess: Process[] = [];
  private readonly keyPairs = new Map<string, { key: Buffer; cert: Buffer }>();
  private spareAddresses: string[] = [];

  constructor(
    readonly dir: string,
    shards: number,
    readonly clocks: Clocks,
    /** The `custody` command. */
    public program: string,
    readonly home = `${dir}/home`,
  ) {
    this.shards = shardNames(shards);
    this.sites = [...ZONES, ...this.shards];
    mkdirSync(`${dir}/logs`);
    mkdirSync(`${dir}/archive`);
    mkdirSync(`${dir}/offsite`);
  }

  get processes(): Process[] {
    return [...this.replicas, ...this.workers];
  }

  async start(): Promise<void> {
    this.spareAddresses = await freeAddresses(this.sites.length * 3 + 3);
    for (const site of this.sites)
      await this.succeed('init', site, ...this.spareAddresses.splice(0, 3));
    await this.succeed(
      'federation',
      'add',
      ...this.sites.map((site) => `${this.home}/${site}/site.json`),
    );
    await this.succeed('ledger', 'init-offsite', `${this.dir}/offsite`);
    await this.succeed('ledger', 'init-archive', `${this.dir}/archive`);
    for (const site of this.sites) await this.startReplicas(site);
    for (const [index, zone] of [...ZONES, ZONES[0]].entries()) {
      const jar = `--jobs=${checkout}lab/outside-check/build/job.jar`;
      this.workers.push(await this.process(zone, `worker-${index + 1}`, 'worker', ['worker', jar]));
    }
    for (const worker of this.workers) worker.start();
    await this.ready(this.replicas);
  }

  /** Uses replicas that someone else runs. They are only ever called. */
  async borrow(): Promise<void> {
    for (const site of this.sites) {
      for (const { number, address } of this.site(site).replicas) {
        const name = `${site}/replica-${number}`;
        const replica = new Process(site, name, '', '', [], '', '', {}, address);
        this.replicas.push(replica);
        void this.clocks.watch(this, replica);
      }
    }
    await this.ready(this.replicas);
  }

  /** Starts more replicas, which wait for `custody replica apply`. */
  async addReplicas(site: string, count: number): Promise<void> {
    const addresses = this.spareAddresses.splice(0, count);
    // Amid faults the site may not answer, and the command then makes nothing.
    const { code, errors } = await until(`${site} to answer`, async () => {
      const result = await this.command('replica', 'add', site, ...addresses);
      return result.code !== 3 && result;
    });
    if (code !== 0) throw new Error(`custody replica add ${site}: ${errors}`);
    await this.startReplicas(site);
  }

  async lose(replica: Process): Promise<void> {
    this.replicas = this.replicas.filter((other) => other !== replica);
    await replica.stop();
  }

  federation(): Federation {
    return JSON.parse(readFileSync(`${this.home}/federation.json`, 'utf8'));
  }

  homeOf(job: string): string {
    return homeOf(job, this.shards);
  }

  addresses(site: string): string[] {
    return this.replicasOf(site).map((replica) => replica.address);
  }

  replicasOf(site: string): Process[] {
    return this.replicas.filter((replica) => replica.site === site);
  }

  tls(site: string, as: string) {
    return {
      ca: Buffer.from(this.site(site).tlsAuthority),
      ...this.keyPair(as),
      checkServerIdentity: (_host: string, { subject }: PeerCertificate) =>
        subject.O === site && subject.OU === 'peer' ? undefined : new Error(`not ${site}`),
    };
  }

  /** Sends one replica an HTTP request, by default as its operator. Gives nothing for no answer. */
  send(replica: Process, path: string, body?: string, more: RequestOptions = {}) {
    const options = {
      ...this.tls(replica.site, `${replica.site}/operator`),
      method: body ? 'POST' : 'GET',
      headers: { 'content-type': 'application/json' },
      signal: AbortSignal.timeout(20_000),
      ...more,
    };
    return new Promise<HttpReply | undefined>((done) => {
      const sentAt = Date.now();
      request(httpUrl(replica, path), options, (reply) => {
        const times = { sentAt, answeredAt: Date.now() };
        const { statusCode: status, headers } = reply;
        text(reply).then(
          (body) => done({ status, location: headers.location, body, ...times }),
          () => done(undefined),
        );
      })
        .on('error', () => done(undefined))
        .end(body);
    });
  }

  /** Asks one replica over HTTP/JSON. Gives the body of a 200, and otherwise nothing. */
  async http(replica: Process, path: string, body?: object, timeoutMs = 2000) {
    const signal = AbortSignal.timeout(timeoutMs);
    const reply = await this.send(replica, path, body && JSON.stringify(body), { signal });
    return reply?.status === 200 ? reply.body : undefined;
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

  /** A command that takes five minutes is ended, with the code -1. */
  command(...args: string[]): Promise<{ code: number; out: string; errors: string }> {
    const env = { ...process.env, CUSTODY_HOME: this.home };
    return new Promise((resolve) =>
      execFile(
        'nice',
        [NICENESS, this.program, ...args],
        { env, maxBuffer: 1 << 28, timeout: 300_000 },
        (error, out, errors) =>
          resolve({ code: error ? Number(error.code ?? -1) : 0, out, errors }),
      ),
    );
  }

  async succeed(...args: string[]): Promise<string> {
    const { code, out, errors } = await this.command(...args);
    if (code !== 0) throw new Error(`custody ${args.join(' ')}: ${out}${errors}`);
    return out;
  }

  private site(name: string): Site {
    return JSON.parse(readFileSync(`${this.home}/${name}/site.json`, 'utf8'));
  }

  /** A renewal replaces two files, so the last pair is kept until both are new. */
  private keyPair(as: string) {
    const [key, cert] = ['key', 'crt'].map((end) => readFileSync(`${this.home}/${as}/tls.${end}`));
    if (new X509Certificate(cert).checkPrivateKey(createPrivateKey(key))) {
      this.keyPairs.set(as, { key, cert });
    }
    return must(this.keyPairs.get(as));
  }

  private async startReplicas(name: string): Promise<void> {
    for (const { number, address } of this.site(name).replicas) {
      if (this.network.replicas.has(address)) continue;
      const dir = `replica-${number}`;
      const replica = await this.process(
        name,
        dir,
        dir,
        this.shards.includes(name)
          ? ['sink', `--set=offsite=${this.dir}/offsite`, `--set=archive=${this.dir}/archive`]
          : NODE,
        address,
      );
      this.replicas.push(replica);
      this.network.replicas.set(address, replica);
      replica.start();
      if (this.clocks.areSkewed) void this.clocks.watch(this, replica);
    }
  }

  private async process(
    site: string,
    name: string,
    keys: string,
    command: string[],
    address?: string,
  ) {
    const dir = `${this.home}/${site}/${keys}`;
    const proxy = await this.network.proxyFor({ site, name: `${site}/${name}` });
    const args = [
      ...command,
      `--dir=${dir}`,
      `--proxy=${proxy}`,
      '--proxy-own-site',
      '--proxy-udp',
    ];
    const log = `${this.dir}/logs/${site}-${name}.log`;
    const process = new Process(
      site,
      `${site}/${name}`,
      dir,
      this.program,
      args,
      `${this.home}/federation.json`,
      log,
      { ...this.clocks.environment(site, name), OUTSIDE_CHECK_SITE: site },
      address,
    );
    this.everyProcess.push(process);
    return process;
  }
}

export const httpUrl = ({ address }: Process, path: string) =>
  `https://${address.replace(/\d+$/, (port) => `${+port + 1}`)}${path}`;

/** Below the kernel's own range, so that no outgoing connection takes a dead replica's port. */
async function freeAddresses(count: number): Promise<string[]> {
  const isFree = (port: number) =>
    new Promise<boolean>((resolve) => {
      const server = createServer().on('error', () => resolve(false));
      server.listen(port, '127.0.0.1', () => server.close(() => resolve(true)));
    });
  const lowest = Number.parseInt(
    readFileSync('/proc/sys/net/ipv4/ip_local_port_range', 'utf8'),
    10,
  );
  for (;;) {
    const base = randomInt(lowest >> 1, lowest - count * 2);
    const free = await Promise.all(range(count * 2).map((offset) => isFree(base + offset)));
    if (free.every(Boolean)) return range(count).map((n) => `127.0.0.1:${base + n * 2}`);
  }
}
