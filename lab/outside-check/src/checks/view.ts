import {
  type Answer,
  api,
  type Bundle,
  type CallName,
  type CustodyRecord,
  type Payment,
} from '../api.js';
import type { Call, History } from '../history.js';
import { OPENINGS } from '../load/jobs.js';
import { homeOf } from '../shards.js';
import { bytes, groupBy, must, once } from '../util.js';
import { encodeRecord, leafHash } from './formats.js';
import { type Period, whenShown } from './time.js';

/** A record, its hash, where in the history it came from, and when it was written by the client's clock. */
export type Link = CustodyRecord & { hash: string; bundle: Bundle; slot: number; at: Period };

export type Answered<K extends CallName> = Call<K> & { answer: Answer<K>; answeredAt: number };

export interface Check {
  name: string;
  /** Its doctor may need a scene, a fault or a log that a borrowed cluster does not give. */
  staged?: boolean;
  /** It holds only where every process reads the clock that the checker reads. */
  needsOneClock?: boolean;
  /** Yields what is wrong. Throwing counts too. */
  run(view: View): Iterable<string>;
  /** Alters a true history so that this check must fail. */
  doctor(view: View): void;
}

/** A history, indexed as each part is first needed. It judges nothing. */
export class View {
  private readonly linksOnce = once(() => linksOf(this));
  private readonly stints = once(() => groupBy(this.history.stints, ({ site }) => site));
  private readonly byJob = once(() => groupBy(this.links, (link) => link.job));
  private readonly byType = once(() => groupBy(this.links, (link) => link.type));
  private readonly byPayer = once(() => groupBy(this.history.ledger, (payment) => payment.job));
  private readonly byShard = once(() => groupBy(this.history.ledger, (payment) => payment.shard));
  private readonly byName = once(() =>
    groupBy(this.history.calls, (call) => (call.answer ? call.name : '')),
  );

  constructor(readonly history: History) {}

  get links(): Link[] {
    return this.linksOnce();
  }

  get chains(): Map<string, Link[]> {
    return this.byJob();
  }

  get payments(): Map<string, Payment[]> {
    return this.byPayer();
  }

  /** When a site's clock showed this time, by the client's. */
  when(site: string, timeMs: number): Period {
    return whenShown(this.stints().get(site), timeMs);
  }

  paidAt({ job, timeMs }: Payment): Period {
    return this.when(this.homeOf(job), timeMs);
  }

  /** For doctors: what a site's clock showed just before or after a time, beyond doubt. */
  shown(site: string, side: 'before' | 'after', time: number): number {
    const stint = this.stints()
      .get(site)
      ?.find(({ from, to }) => from <= time && time <= to);
    let timeMs = time + (stint?.offsetMs ?? 0);
    if (side === 'before') while (this.when(site, timeMs).to >= time) timeMs--;
    else while (this.when(site, timeMs).from <= time) timeMs++;
    return timeMs;
  }

  ledgerOf(shard: string): Payment[] {
    return this.byShard().get(shard) ?? [];
  }

  homeOf(job = ''): string {
    return homeOf(job, this.history.shards);
  }

  answered<K extends CallName>(name: K): Answered<K>[] {
    return (this.byName().get(name) ?? []) as Answered<K>[];
  }

  /** The answered copies of each request to move. */
  get copies(): Answered<'move'>[][] {
    return [...groupBy(this.answered('move'), ({ asked }) => must(asked.requestId)).values()];
  }

  /** Each request to move, from when its first copy was sent until any was answered. */
  get requests(): Answered<'move'>[] {
    return this.copies.map((copies) => ({
      ...copies[0],
      sentAt: Math.min(...copies.map(({ sentAt }) => sentAt)),
      answeredAt: Math.min(...copies.map(({ answeredAt }) => answeredAt)),
    }));
  }

  moves(...outcomes: string[]): Answered<'move'>[] {
    return this.answered('move').filter(({ answer }) => outcomes.includes(answer.outcome));
  }

  ofType(type: string): Link[] {
    return this.byType().get(type) ?? [];
  }

  chain(job = ''): Link[] {
    return this.chains.get(job) ?? [];
  }

  colourOf(job: string): string {
    return this.chain(job)[0].labels.replace('colour=', '');
  }

  after(link: Link | undefined): Link | undefined {
    return link && this.chain(link.job).find(({ position }) => position === link.position + 1);
  }

  opening(job: string | undefined, epoch: unknown): Link | undefined {
    return this.chain(job).find((link) => link.epoch === epoch && OPENINGS.includes(link.type));
  }

  sealOf({ job, requestId }: Call<'move'>['asked']): Link | undefined {
    return this.chain(job).find((link) => link.type === 'SEAL' && link.requestId === requestId);
  }

  /** The Admit or Return that ends a transfer. */
  endOf(seal: Link | undefined): Link | undefined {
    const verdict = this.after(seal);
    return verdict?.type === 'ABORT' ? this.after(verdict) : verdict;
  }
}

function linksOf(view: View): Link[] {
  return view.history.pages
    .flatMap((page) => page.bundles)
    .flatMap((bundle) =>
      bundle.records.map(bytes).map((raw, slot) => ({
        ...api.CustodyRecord.deserialize(raw),
        hash: leafHash(raw).toString('base64'),
        bundle,
        slot,
      })),
    )
    .map((link) => ({ ...link, at: view.when(link.zone, link.timeMs) }))
    .sort((a, b) => a.position - b.position);
}

/** For doctors: replaces a record in the history. */
export function rewrite(link: Link | undefined, change: Partial<CustodyRecord>): void {
  const {
    hash: _hash,
    bundle,
    slot,
    at: _at,
    ...record
  } = { ...must(link, 'a record to alter'), ...change };
  bundle.records[slot] = encodeRecord(record).toString('base64');
}

/** For doctors: takes a record out of the history. */
export function erase(link: Link | undefined): void {
  const { bundle, slot } = must(link, 'a record to erase');
  bundle.records.splice(slot, 1);
}

export const show = ({ job, position, type, zone, epoch }: CustodyRecord) =>
  `${job} #${position} (${type} by ${zone}, epoch ${epoch})`;

export const quote = (value: object) =>
  JSON.stringify(value, (key, field) => (key === 'state' && field.length > 20 ? '...' : field));
