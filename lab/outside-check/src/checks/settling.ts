import { OPENINGS } from '../load/jobs.js';
import { must } from '../util.js';
import { byTrials } from './trials.js';
import { type Check, erase, type Link, quote, show, type View } from './view.js';

/**
 * For each transfer, the time until it had ended and its client knew. It counts from the last heal
 * of a link among its two zones and its shard, and stops while one of their replicas is harmed.
 */
export function settleTimes(view: View): Map<Link, number> {
  const heard = new Map<Link | undefined, number>();
  for (const { asked, answeredAt } of view.moves('DONE', 'RETURNED')) {
    const seal = view.sealOf(asked);
    heard.set(seal, Math.min(answeredAt, heard.get(seal) ?? answeredAt));
  }
  const byStart = [...view.history.faults].sort((a, b) => a.from - b.from);
  const timeOf = (seal: Link) => {
    const end = Math.max(view.endOf(seal)?.at.to ?? Infinity, heard.get(seal) ?? 0);
    const involved = [seal.zone, seal.peer, view.homeOf(seal.job)];
    const faults = byStart.filter(
      ({ sites, from }) => from < end && sites.every((site) => involved.includes(site)),
    );
    let now = Math.max(
      seal.at.from,
      ...faults.filter(({ sites }) => sites.length === 2).map(({ to }) => to),
    );
    let healthy = 0;
    for (const { from, to } of faults) {
      healthy += Math.max(0, from - now);
      now = Math.max(now, to);
    }
    return healthy + Math.max(0, end - now);
  };
  return new Map(view.ofType('SEAL').map((seal) => [seal, timeOf(seal)]));
}

const isSetAside = (logLine: string) => logLine.includes('/data/damaged');

export const p99 = (values: number[]) =>
  [...values].sort((a, b) => a - b)[Math.ceil(values.length * 0.99) - 1];

export const settling: Check[] = [
  {
    name: 'ADMITTED_OR_RETURNED',
    *run(view) {
      for (const seal of view.ofType('SEAL')) {
        const ends = view
          .chain(seal.job)
          .filter(({ type, epoch }) => OPENINGS.includes(type) && epoch === seal.epoch + 1);
        if (ends.length !== 1)
          yield `${show(seal)} has ${ends.length} ends: ${ends.map(show).join(' and ')}`;
      }
    },
    doctor(view) {
      erase(view.ofType('ADMIT')[0]);
    },
  },
  {
    name: 'SETTLES_IN_30_S',
    *run(view) {
      for (const [seal, ms] of settleTimes(view)) if (ms > 30_000) yield `${show(seal)}: ${ms} ms`;
    },
    doctor(view) {
      for (const move of view.moves('DONE')) move.answeredAt = view.history.at + 30_001;
    },
  },
  byTrials('HEAL_ALONE_SETTLES'),
  {
    name: 'EVERY_CALL_IS_ANSWERED',
    run: ({ history }) => history.calls.filter((call) => !call.answeredAt).map(quote),
    doctor(view) {
      view.history.calls[0].answeredAt = undefined;
    },
  },
  {
    name: 'EVERY_JOB_PAYS_AGAIN',
    *run(view) {
      for (const [job, chain] of view.chains) {
        const last = must(chain.at(-1));
        const paid = view.payments.get(job)?.at(-1);
        const pays = paid?.epoch === last.epoch && view.paidAt(paid).from > view.history.at;
        if (last.type !== 'RETIRE' && !pays) yield show(last);
      }
    },
    doctor(view) {
      const { history } = view;
      history.ledger = history.ledger.filter(
        (paid) => paid.job !== history.held[0].job || view.paidAt(paid).from <= history.at,
      );
    },
  },
  {
    name: 'NOTHING_CRASHES_OR_HANGS',
    run: ({ history: { mishaps, logLines } }) => [
      ...mishaps,
      ...logLines.filter((line) => line.includes('"level":"error"') && !isSetAside(line)),
    ],
    doctor({ history }) {
      history.mishaps.push('z01/replica-1 ended with 70');
    },
  },
  {
    name: 'CORRUPT_DISK_IS_SET_ASIDE',
    staged: true,
    *run({ history: { faults, logLines } }) {
      const corrupted = faults.flatMap(({ what }) => /^corrupt leader (.*)/.exec(what)?.[1] ?? []);
      const setAside = logLines
        .filter(isSetAside)
        .map((line) => JSON.parse(line).process.replace('/peer', ''));
      if (corrupted.sort().join() !== setAside.sort().join()) {
        yield `corrupted: ${corrupted}; set aside: ${setAside}`;
      }
    },
    doctor({ history }) {
      history.logLines = history.logLines.filter((line) => !isSetAside(line));
    },
  },
];

export const speed: Check[] = [
  {
    name: 'P99_UNDER_500_MS',
    *run({ history }) {
      const ms = p99(must(history.peakHandoffsMs));
      if (!(ms < 500)) yield `${ms} ms`;
    },
    doctor({ history }) {
      must(history.peakHandoffsMs).fill(
        500,
        0,
        Math.ceil(must(history.peakHandoffsMs).length / 50),
      );
    },
  },
];
