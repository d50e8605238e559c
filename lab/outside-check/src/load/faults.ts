import { randomInt } from 'node:crypto';
import { existsSync } from 'node:fs';
import { cp, mkdir, readFile, rm, writeFile } from 'node:fs/promises';
import { type Cluster, ZONES } from '../cluster/cluster.js';
import type { Cut, End, Weather } from '../cluster/network.js';
import type { Process } from '../cluster/process.js';
import type { Fault } from '../history.js';
import { chance, pick, say, shuffled, sleep } from '../util.js';

export type Action = () => Promise<unknown>;

/** Past the default timeouts for leaders and workers. */
const aWhile = () => sleep(randomInt(3500, 6000));

const around =
  ({ name }: Process): Cut =>
  (from, to) =>
    [from.name, to.name].includes(name);

const between =
  (a: string, b: string): Cut =>
  (from, to) =>
    (from.site === a && to.site === b) || (from.site === b && to.site === a);

const abroad =
  (replica: Process): Cut =>
  (from, to) =>
    from.site !== to.site && around(replica)(from, to);

/** Each fault returns once it has healed, so a site never lacks more than one disk. */
export class Faults {
  readonly record: Fault[] = [];

  constructor(private readonly cluster: Cluster) {}

  /** Keeps a copy of each disk, as a crash would leave it, to roll back to. */
  async backUp(): Promise<void> {
    for (const replica of this.cluster.replicas) {
      replica.signal('SIGSTOP');
      await sleep(50);
      await cp(`${replica.dir}/data`, `${replica.dir}.backup`, { recursive: true });
      replica.signal('SIGCONT');
    }
  }

  ofReplicas(sites: string[]): Action[] {
    const harms: Record<string, (leader: Process) => Promise<void>> = {
      kill: (leader) => this.restart([leader]),
      stop: (leader) => this.restart([leader], 'SIGTERM'),
      pause: (leader) => this.pause(leader),
      slow: (leader) => this.stutter(leader, aWhile),
      maroon: (leader) => this.cut(abroad(leader)),
      isolate: (leader) => this.cut(around(leader)),
      corrupt: (leader) => this.corrupt(leader),
      wipe: (leader) => this.replaceDisk(leader),
      'roll back': (leader) => this.replaceDisk(leader, `${leader.dir}.backup`),
      'kill the site, and wipe': async (leader) => {
        const others = this.cluster.replicasOf(leader.site).filter((other) => other !== leader);
        await Promise.all([this.restart(others), this.replaceDisk(leader)]);
      },
    };
    const ofLeaders = Object.entries(harms).map(([what, harm]) => async (site: string) => {
      const leader = await this.cluster.leader(site);
      await this.during(`${what} leader ${leader.name}`, [site], () => harm(leader));
    });
    return [...ofLeaders, (site: string) => this.split(site, aWhile)].map((harm) => async () => {
      const site = pick(sites);
      await harm(site);
      await this.cluster.ready(this.cluster.replicasOf(site));
    });
  }

  /** No replica of the site hears another, though everyone else still reaches each. */
  split(site: string, lasting: Action): Promise<void> {
    const isReplica = ({ name }: End) => name.startsWith(`${site}/replica-`);
    const cut: Cut = (from, to) => isReplica(from) && isReplica(to);
    return this.during(`split ${site}`, [site], () => this.cut(cut, lasting));
  }

  /** Cuts a replica off, and breaks its connections first, so that nothing reaches it late. */
  isolate(replica: Process, lasting: Action): Promise<void> {
    const cut = around(replica);
    this.cluster.network.reset(cut);
    return this.during(`isolate ${replica.name}`, [replica.site], () => this.cut(cut, lasting));
  }

  /** The replica hears its own site, and no other. */
  maroon(replica: Process, lasting: Action): Promise<void> {
    return this.during(`maroon leader ${replica.name}`, [replica.site], () =>
      this.cut(abroad(replica), lasting),
    );
  }

  slow(replica: Process, lasting: Action): Promise<void> {
    return this.during(`slow leader ${replica.name}`, [replica.site], () =>
      this.stutter(replica, lasting),
    );
  }

  ofDatagrams(): Action[] {
    const somewhere = () => shuffled([...ZONES, pick(this.cluster.shards)]);
    const rough = { loss: 0.1, duplicate: 0.05, jitterMs: 40 };
    return [
      () => this.loseBursts(somewhere(), aWhile),
      () => this.spoil('lose, repeat and reorder', somewhere(), rough, aWhile),
      () => this.spoil('lose a third', somewhere(), { loss: 1 / 3 }, aWhile),
      () => this.blockUdp(somewhere(), aWhile),
    ];
  }

  loseBursts(sites: string[], lasting: Action): Promise<void> {
    return this.spoil('lose bursts', sites, { loss: 0.03, burst: 10 }, lasting);
  }

  blockUdp(sites: string[], lasting: Action): Promise<void> {
    return this.spoil('block UDP', sites, { loss: 1 }, lasting);
  }

  ofWorkers(): Action[] {
    const harms: Record<string, (worker: Process) => Promise<void>> = {
      kill: (worker) => this.restart([worker]),
      stop: (worker) => this.restart([worker], 'SIGTERM'),
      'cut from the sink': (worker) => this.cut(abroad(worker)),
      pause: (worker) => this.pause(worker),
      'cut from its zone': (worker) =>
        this.cut((from, to) => from.site === to.site && [from.name, to.name].includes(worker.name)),
    };
    return Object.entries(harms).map(([what, harm]) => () => {
      const worker = pick(this.cluster.workers);
      return this.during(`${what} ${worker.name}`, [worker.name], () => harm(worker));
    });
  }

  ofLinks(): Action[] {
    const { shards } = this.cluster;
    return [
      () => this.cutLink(shuffled(ZONES), true, aWhile),
      () => this.cutLink(shuffled(ZONES), false, aWhile),
      () => this.cutFromSink(pick(ZONES), aWhile),
      () => this.cutLink([pick(ZONES), pick(shards)], true, aWhile),
      () => this.cutLink(shuffled([pick(ZONES), pick(shards)]), false, aWhile),
    ];
  }

  cutLink([a, b]: string[], bothWays: boolean, lasting: Action): Promise<void> {
    const cut: Cut = bothWays ? between(a, b) : (from, to) => from.site === a && to.site === b;
    const what = `cut ${a} ${bothWays ? '<->' : '->'} ${b}`;
    return this.during(what, [a, b], () => this.cut(cut, lasting));
  }

  cutFromSink(zone: string, lasting: Action): Promise<unknown> {
    const alsoCut = (rest: Action, shard: string) => () => this.cutLink([zone, shard], true, rest);
    return this.cluster.shards.reduce(alsoCut, lasting)();
  }

  /** Kills every replica of a site, and returns once they all serve again. */
  async whileDead(site: string, lasting: Action): Promise<void> {
    const replicas = this.cluster.replicasOf(site);
    await this.during(`kill all of ${site}`, [site], async () => {
      await Promise.all(replicas.map((replica) => replica.stop()));
      await lasting().finally(() => this.restart(replicas));
    });
    await this.cluster.ready(replicas);
  }

  async killEverything(): Promise<void> {
    const restarted = this.restart(this.cluster.processes);
    await Promise.all(
      this.cluster.sites.map((site) => this.during(`kill all of ${site}`, [site], () => restarted)),
    );
  }

  /** Unknown faults count as a cut of every link, which heals when they must all have ended. */
  fromElsewhere(lasting: Action): Promise<unknown> {
    const { sites } = this.cluster;
    const links = sites.flatMap((a, n) => sites.slice(n + 1).map((b) => [a, b]));
    return Promise.all(
      links.map((link) => this.during(`unknown ${link.join(' <-> ')}`, link, lasting)),
    );
  }

  async during(what: string, sites: string[], harm: Action): Promise<void> {
    say(what);
    const from = Date.now();
    try {
      await harm();
    } finally {
      this.record.push({ what, sites, from, to: Date.now() });
    }
  }

  private async cut(cut: Cut, lasting: Action = aWhile): Promise<void> {
    const { network } = this.cluster;
    network.cuts.add(cut);
    try {
      await lasting();
    } finally {
      if (chance(0.3)) network.reset(cut);
      network.cuts.delete(cut);
    }
  }

  /** It is recorded against no site, since lost datagrams excuse no delay past the 30 s. */
  private spoil(what: string, [a, b]: string[], how: Omit<Weather, 'on'>, lasting: Action) {
    const { weather } = this.cluster.network;
    const spell = { ...how, on: between(a, b) };
    weather.add(spell);
    return this.during(`${what} ${a} <-> ${b}`, ['udp'], lasting).finally(() =>
      weather.delete(spell),
    );
  }

  /** Stops it for two thirds of the time, but never for as long as an election timeout. */
  private async stutter(process: Process, lasting: Action): Promise<void> {
    let going = true;
    const turns = async () => {
      while (going) {
        process.signal('SIGSTOP');
        await sleep(200);
        process.signal('SIGCONT');
        await sleep(100);
      }
    };
    await Promise.all([
      turns(),
      lasting().finally(() => {
        going = false;
      }),
    ]);
  }

  private async pause(process: Process): Promise<void> {
    process.signal('SIGSTOP');
    await aWhile();
    process.signal('SIGCONT');
  }

  /** With the backup if there is one, and otherwise with nothing. */
  private replaceDisk(replica: Process, backup = ''): Promise<void> {
    const data = `${replica.dir}/data`;
    return this.restart([replica], 'SIGKILL', async () => {
      await rm(data, { recursive: true });
      await (existsSync(backup) ? cp(backup, data, { recursive: true }) : mkdir(data));
    });
  }

  corrupt(replica: Process): Promise<void> {
    const file = `${replica.dir}/data/replica/state`;
    return this.restart([replica], 'SIGKILL', async () => {
      const content = await readFile(file);
      content[content.length - 1] ^= 1;
      await writeFile(file, content);
    });
  }

  /** A replica's fault has healed once it listens again. */
  async restart(processes: Process[], signal?: NodeJS.Signals, meanwhile?: Action) {
    await Promise.all(processes.map((process) => process.stop(signal)));
    await Promise.all([sleep(randomInt(2000)), meanwhile?.()]);
    for (const process of processes) process.start();
    const replicas = processes.filter((process) => this.cluster.replicas.includes(process));
    await this.cluster.ready(replicas, '/healthz');
  }
}
