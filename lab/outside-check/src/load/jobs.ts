import { randomBytes, randomInt, randomUUID } from 'node:crypto';
import type { Asked } from '../api.js';
import type { Client } from '../cluster/client.js';
import { type Cluster, ZONES } from '../cluster/cluster.js';
import { SHORT_LIVED_BYTES } from '../hash-chain.js';
import { chance, pick, sleep } from '../util.js';

export const COLOURS = ['red', 'green', 'blue', 'white', 'black', 'grey'];
export const OPENINGS = ['CREATE', 'ADMIT', 'RETURN', 'REASSIGN', 'TAKEOVER'];

const REASONS = ['', 'maintenance', 'née "Zürich",\n=1+1 \u{1F4B6}'];

export const another = (zone: string) => pick(ZONES.filter((other) => other !== zone));

/** What clients do to single jobs. */
export class Jobs {
  readonly ids: string[] = [];
  private readonly lastSeenIn = new Map<string, string>();
  private readonly pastMoves: { zone: string; move: Asked<'move'> }[] = [];
  private lastId = 0;

  constructor(
    private readonly cluster: Cluster,
    private readonly client: Client,
  ) {}

  /** Creates a new id in these zones at once, with a different state in each. */
  async create(zones: string[], stateBytes = 256): Promise<void> {
    const job = `job-${++this.lastId}`;
    const attempt = async (zone: string) => {
      const state = randomBytes(stateBytes).toString('base64');
      const labels = { colour: pick(COLOURS) };
      const create = { job, kind: 'hash-chain', labels, state, requestId: randomUUID() };
      if (!(await this.client.call(zone, 'createJob', create))?.created) return;
      this.lastSeenIn.set(job, zone);
      this.ids.push(job);
      if (zones.length === 1) return;
      await this.move(job);
      await this.client.call(zone, 'createJob', create);
    };
    await Promise.all(zones.map(attempt));
  }

  createTwice(zone = pick(ZONES)): Promise<void> {
    return this.create([zone, another(zone)], SHORT_LIVED_BYTES);
  }

  /** Skewed, so that requests for the first few jobs collide. */
  any(): string {
    return this.ids[Math.floor(Math.random() ** 3 * this.ids.length)];
  }

  /** Moves a job against a rival request. On hearing the end, tries the old epoch and reads. */
  async move(job = this.any()): Promise<void> {
    const before = this.client.head(job);
    const planned = await this.plan(job);
    if (!planned) return;
    const { zone, move } = planned;
    const rival = this.rival(zone, move);
    const outcome = await this.send(zone, move);
    this.pastMoves.push(planned);
    if (outcome === 'DONE' || outcome === 'RETURNED') {
      const { head, lastStep } = await before;
      await Promise.all([
        head?.epoch === move.epoch &&
          OPENINGS.includes(head.type) &&
          this.write(zone, { job, epoch: head.epoch, opening: head.hash, step: lastStep + 1 }),
        this.client.call(zone, 'getJob', { job }),
        this.client.call(move.to, 'getJob', { job }),
      ]);
    }
    await rival;
  }

  /** Says whether the move was done. */
  async moveQuietly(job: string): Promise<boolean> {
    const planned = await this.plan(job);
    return planned !== undefined && (await this.send(planned.zone, planned.move)) === 'DONE';
  }

  async repeatOldMove(): Promise<void> {
    if (this.pastMoves.length === 0) return;
    const { zone, move } = pick(this.pastMoves);
    await this.client.call(zone, 'move', move);
  }

  async retire(): Promise<void> {
    const job = this.ids[randomInt(this.ids.length >> 1, this.ids.length)];
    const found = await this.locate(job);
    if (!found) return;
    const reply = await this.client.call(found.zone, 'retireJob', { job, reason: 'paid off' });
    if (!reply?.retired) return;
    const again = { job, kind: 'hash-chain', requestId: randomUUID() };
    await this.client.call(pick(ZONES), 'createJob', again);
  }

  /** Writes in a job's open epoch, as a worker of a zone that it was not opened in. */
  async writeFromElsewhere(): Promise<void> {
    const job = this.any();
    const { head, lastStep } = await this.client.head(job);
    if (!head || !OPENINGS.includes(head.type)) return;
    const write = { job, epoch: head.epoch, opening: head.hash, step: lastStep + 1 };
    await this.write(another(head.zone), write);
  }

  /** Asks one job's shard about another's too. The writes are each job's next, and would be paid. */
  async askWrongShard(): Promise<void> {
    const jobs = [this.any(), this.any()];
    const [job, stray] = jobs;
    const shard = this.cluster.homeOf(job);
    if (shard === this.cluster.homeOf(stray)) return;
    const heads = await Promise.all(jobs.map((id) => this.client.head(id)));
    const writes = heads.map(({ job, head, lastStep }) => ({
      job,
      epoch: head?.epoch,
      opening: head?.hash,
      step: lastStep + 1,
      effects: [{ payer: 'a', payee: 'b', amount: 1, currency: 'EUR', reference: 'stray' }],
    }));
    const intent = { expect: 'INVALID_ARGUMENT', stray };
    const as = `${heads[0].head?.zone ?? ZONES[0]}/worker`;
    await Promise.all([
      this.client.call(shard, 'getHeads', { jobs }, intent),
      this.client.call(shard, 'listPayments', { job: stray }, intent),
      this.client.call(shard, 'write', { writes, worker: 'stray' }, { ...intent, as }),
    ]);
  }

  /** Reaches leaders that are paused or cut off, which a client that follows the leader leaves. */
  async readAnyReplica(): Promise<void> {
    const replica = pick(this.cluster.replicasOf(pick(ZONES)));
    await this.client.askReplica(replica, 'getJob', { job: this.any() });
  }

  private async plan(job: string) {
    const found = await this.locate(job);
    if (!found) return undefined;
    const { zone, epoch } = found;
    return {
      zone,
      move: { job, epoch, to: another(zone), requestId: randomUUID(), reason: pick(REASONS) },
    };
  }

  private async send(zone: string, move: Asked<'move'> & { job: string }) {
    const reply = await this.client.call(zone, 'move', move);
    if (reply?.outcome === 'DONE') this.lastSeenIn.set(move.job, reply.zone);
    return reply?.outcome;
  }

  private async rival(zone: string, move: Asked<'move'>): Promise<void> {
    if (chance(0.5)) return;
    await sleep(randomInt(chance(0.8) ? 30 : 1000));
    const replicas = this.cluster.replicasOf(zone);
    await pick([
      () => this.client.call(zone, 'move', move),
      () => this.client.askReplica(pick(replicas), 'move', move),
      () => this.client.call(zone, 'move', { ...move, to: another(zone), requestId: randomUUID() }),
      () => this.client.call(zone, 'abort', { job: move.job }),
    ])();
  }

  private write(zone: string, write: NonNullable<Asked<'write'>['writes']>[0] & { job: string }) {
    const writes = [
      {
        ...write,
        effects: [{ payer: 'a', payee: 'b', amount: 1, currency: 'EUR', reference: 'stale' }],
      },
    ];
    const options = { as: `${zone}/worker`, expect: 'STALE' };
    return this.client.call(
      this.cluster.homeOf(write.job),
      'write',
      { writes, worker: 'zombie' },
      options,
    );
  }

  private async locate(job: string) {
    const zone = this.lastSeenIn.get(job) ?? pick(ZONES);
    const info = await this.client.call(zone, 'getJob', { job });
    if (info?.status !== 'DEPARTED') return info;
    this.lastSeenIn.set(job, info.destination || another(zone));
    return undefined;
  }
}
