import {
  type Answer,
  api,
  type Bundle,
  type CallName,
  type CustodyRecord,
  type Payment,
} from '../api.js';
import type { Skews } from '../cluster/clocks.js';
import type { Call, History } from '../history.js';
import { OPENINGS } from '../load/jobs.js';
import { homeOf } from '../shards.js';
import { bytes, groupBy, must, once } from '../util.js';
import { encodeRecord, leafHash } from './formats.js';

/** A record, its hash, and where in the history it came from. Its time is on the machine's clock. */
export type Link = CustodyRecord & { hash: string; bundle: Bundle; slot: number; skewsMs: Skews };

export type Answered<K extends CallName> = Call<K> & { answer: Answer<K>; answeredAt: number };

export interface Check {
  name: string;
  /** Its doctor needs a scene, a fault or a log, which a borrowed cluster does not give. */
  staged?: boolean;
  /** Yields what is wrong. Throwing counts too. */
  run(view: View): Iterable<string>;
  /** Alters a true history so that this check must fail. */
  doctor(view: View): void;
}

/** A history, indexed as each part is first needed. It judges nothing. */
export class View {
  private readonly linksOnce = once(() => linksOf(this.history));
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

  ledgerOf(shard: string): Payment[] {
    return this.byShard().get(shard) ?? [];
  }

  homeOf(job = ''): string {
    return homeOf(job, this.history.shards);
  }

  answered<K extends CallName>(name: K): Answered<K>[] {
    return (this.byName().get(name) ?? []) as Answered<K>[];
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

function linksOf({ pages, skewsMs }: History): Link[] {
  return pages
    .flatMap((page) => page.bundles)
    .flatMap((bundle) =>
      bundle.records.map(bytes).map((raw, slot) => ({
        ...api.CustodyRecord.deserialize(raw),
        hash: leafHash(raw).toString('base64'),
        bundle,
        slot,
        skewsMs,
      })),
    )
    .map((link) => ({ ...link, timeMs: link.timeMs - (skewsMs[link.zone] ?? 0) }))
    .sort((a, b) => a.position - b.position);
}

/** For doctors: replaces a record in the history. */
export function rewrite(link: Link | undefined, change: Partial<CustodyRecord>): void {
  const {
    hash: _,
    bundle,
    slot,
    skewsMs,
    ...record
  } = { ...must(link, 'a record to alter'), ...change };
  const timeMs = record.timeMs + (skewsMs[record.zone] ?? 0);
  bundle.records[slot] = encodeRecord({ ...record, timeMs }).toString('base64');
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
