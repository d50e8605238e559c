import { ZONES } from '../cluster/cluster.js';
import { ruleAgainst } from '../load/operator.js';
import { groupBy, must } from '../util.js';
import { closures, mayBeClosed, mayForbid } from './rules.js';
import type { Period } from './time.js';
import { byTrials } from './trials.js';
import { type Check, type Link, quote, rewrite, show, type View } from './view.js';

const PATIENCE_MS = 120_000;

/** Each drain, whether an operator or a `stay` rule began it, with the first report of its end. */
function drains(view: View) {
  const byOperator = view.answered('startDrain').map(({ site, asked, sentAt }) => {
    const { id, labels, to } = must(asked.plan);
    const takes = (job: string) => !labels || labels.colour === view.colourOf(job);
    return { site, id, to, sentAt, takes, keepsOut: !labels };
  });
  const byPolicy = view
    .answered('setPolicy')
    .filter(({ asked }) => asked.policy?.stay)
    .map(({ site, asked, answer, sentAt }) => {
      const takes = (job: string) => asked.policy?.stay === ruleAgainst(view.colourOf(job));
      return { site, id: answer.drain, to: undefined, sentAt, takes, keepsOut: true };
    });
  const ends = view
    .answered('getDrain')
    .filter(({ answer }) => ['FINISHED', 'CANCELLED'].includes(must(answer.drain).state));
  return [...byOperator, ...byPolicy].map((drain) => {
    const end = ends.find(({ site, asked }) => site === drain.site && asked.id === drain.id);
    const reason = end?.answer.drain?.plan?.reason;
    // An eviction that left jobs behind starts again, so only its first run is judged.
    const { left, startedMs = 0, endedMs = 0 } = end?.answer.drain ?? {};
    const [started, ended] = [startedMs, endedMs].map((ms) => view.when(drain.site, ms));
    const until = left && drain.id?.startsWith('policy-') ? ended.to : Infinity;
    return {
      ...drain,
      to: drain.to ?? ZONES.filter((zone) => zone !== drain.site),
      end: end && { ...end.answer, ...must(end.answer.drain), started, ended },
      seals: view
        .ofType('SEAL')
        .filter(
          (seal) => seal.zone === drain.site && seal.reason === reason && seal.at.from <= until,
        ),
    };
  });
}

const finished = (view: View) =>
  drains(view).flatMap(({ end, ...drain }) => (end?.state === 'FINISHED' ? { ...drain, end } : []));

/** Whether a zone surely answered for a job then. A sealed job is its sender's until it is admitted. */
function keeps(zone: string, chain: Link[], { from, to }: Period): boolean {
  const last = chain.filter(({ at }) => at.to <= from).at(-1);
  const maybe = chain.filter(({ at }) => from < at.to && at.from <= to);
  return [last, ...maybe].every(
    (link) => link?.type !== 'RETIRE' && (link?.type === 'ABORT' ? link.peer : link?.zone) === zone,
  );
}

const asMove = ({ job, to, epoch }: { job: string; to: string; epoch: number }) =>
  `${job} ${to} ${epoch}`;

const movesOf = (view: View, seals: Link[]) =>
  seals
    .filter((seal) => view.after(seal)?.type === 'ADMIT')
    .map(({ job, peer, epoch }) => asMove({ job, to: peer, epoch: epoch + 1 }));

/** For doctors: the drains that moved jobs, and left none. */
const fruitful = (view: View) =>
  finished(view).filter(({ end, seals }) => seals.length && !end.left);

/** A drain judges a silent zone by what it last heard, which is from before any faults between them. */
function lastHeard(view: View, zones: string[], time: number): number {
  const between = view.history.faults.filter(({ sites }) =>
    sites.every((site) => zones.includes(site)),
  );
  const slackMs = 5000;
  let since = time - slackMs;
  for (const { from, to } of between.sort((a, b) => b.to - a.to)) {
    if (from < time && to >= since) since = Math.min(since, from - slackMs);
  }
  return since;
}

export const draining: Check[] = [
  {
    name: 'DRAIN_MOVES_OR_NAMES',
    *run(view) {
      for (const { site, id, end } of drains(view))
        if (!end) yield `drain ${id} of ${site} never ended`;
      for (const { site, id, sentAt, takes, keepsOut, end, seals } of finished(view)) {
        const admitted = seals.filter((seal) => view.after(seal)?.type === 'ADMIT');
        const listed = end.next || end.left === end.leftJobs.length;
        if (!listed || admitted.length > end.moved || end.moved + end.left > end.total) {
          yield `drain ${id} of ${site} made ${admitted.length} moves, and counted ${quote(must(end.drain))}`;
        }
        const named = new Set(end.leftJobs.filter(({ reason }) => reason).map(({ job }) => job));
        for (const [job, chain] of view.chains) {
          if (end.next || !takes(job) || named.has(job) || !keeps(site, chain, end.ended)) continue;
          const cameLater =
            !keeps(site, chain, { from: sentAt - 1, to: sentAt - 1 }) ||
            chain.some(
              ({ type, at }) => type === 'ADMIT' && sentAt <= at.to && at.from <= end.ended.to,
            );
          if (keepsOut || !cameLater)
            yield `drain ${id} of ${site} finished, neither moving nor naming ${job}`;
        }
      }
    },
    doctor(view) {
      for (const { site, end, seals } of fruitful(view)) {
        const lastAdmit = Math.max(...seals.map((seal) => must(view.endOf(seal)).at.from));
        must(end.drain).endedMs = view.shown(site, 'before', lastAdmit);
      }
    },
  },
  {
    name: 'DRAIN_LEAVES_ONLY_THE_BLOCKED',
    staged: true,
    *run(view) {
      for (const { site, id, to, sentAt, end } of finished(view)) {
        if (end.ended.to - sentAt >= PATIENCE_MS) continue;
        for (const left of end.leftJobs) {
          const isBlocked = (zone: string) => {
            const period = { from: lastHeard(view, [site, zone], sentAt), to: end.ended.to };
            return (
              mayForbid(view, view.colourOf(left.job), site, zone, period) ||
              mayBeClosed(view, zone, period)
            );
          };
          if (!to.every(isBlocked)) yield `drain ${id} of ${site} left ${quote(left)}`;
        }
      }
    },
    doctor(view) {
      for (const { end, seals } of fruitful(view))
        end.leftJobs.push({ job: seals[0].job, reason: 'tired', ruleFailed: false });
    },
  },
  {
    name: 'DRAIN_KEEPS_TO_ITS_PLAN',
    *run(view) {
      for (const { site, id, to, takes, end, seals } of drains(view)) {
        if (!end) continue;
        const orders = view
          .answered('updateDrain')
          .filter((call) => call.site === site && call.asked.id === id);
        const paused =
          orders.find(({ answer }) => answer.state === 'PAUSED')?.answeredAt ?? Infinity;
        const resumed = orders.find(({ asked }) => asked.state === 'RUNNING')?.sentAt ?? Infinity;
        const ended =
          orders.find(({ asked }) => asked.state === 'CANCELLED')?.answeredAt ?? end.ended.to;
        for (const seal of seals) {
          if (!takes(seal.job) || !to.includes(seal.peer))
            yield `${id} had no business with ${show(seal)}`;
          if (paused < seal.at.from && seal.at.to < resumed)
            yield `${id} was paused at ${show(seal)}`;
          if (ended < seal.at.from) yield `${id} had ended before ${show(seal)}`;
        }
        // No order lowers a pace, so the last is the highest. A second's worth may go at once.
        const allowed = (must(end.plan).perMinute * (ended - end.started.from + 1000)) / 60_000;
        const jobs = new Set(seals.map(({ job }) => job)).size;
        if (allowed && jobs > allowed + 1)
          yield `${id} sealed ${jobs} jobs in the time for ${allowed}`;
      }
    },
    doctor(view) {
      const { site, end, seals } = fruitful(view)[0];
      rewrite(seals[0], { timeMs: view.shown(site, 'after', end.ended.to) });
    },
  },
  {
    name: 'DRAIN_LISTS_ITS_MOVES',
    *run(view) {
      const pages = view.answered('getDrain').filter(({ asked }) => asked.movedFrom !== undefined);
      for (const { id, seals } of finished(view)) {
        const own = pages.filter(({ asked }) => asked.id === id);
        if (own.at(-1)?.answer.nextMoved !== 0) continue;
        const listed = own.flatMap(({ answer }) => answer.movedJobs).map(asMove);
        const made = movesOf(view, seals);
        if (listed.sort().join() !== made.sort().join())
          yield `drain ${id} lists [${listed}], and made [${made}]`;
      }
    },
    doctor(view) {
      must(
        view.answered('getDrain').find(({ answer }) => answer.movedJobs.length),
      ).answer.movedJobs.pop();
    },
  },
  {
    name: 'DRAIN_FEED_MISSES_NOTHING',
    *run(view) {
      const feeds = groupBy(view.answered('watchDrain'), ({ asked }) => must(asked.id));
      for (const { id = '', end, seals } of finished(view)) {
        const feed = feeds.get(id)?.flatMap(({ answer }) => answer.done.map(asMove));
        if (!feed) continue;
        const made = movesOf(view, seals);
        if (feed.sort().join() !== made.sort().join() || feed.length !== end.moved)
          yield `drain ${id} counted ${end.moved}, fed [${feed}], and made [${made}]`;
      }
    },
    doctor(view) {
      must(view.answered('watchDrain').find(({ answer }) => answer.done.length)).answer.done.pop();
    },
  },
  {
    name: 'CLOSED_ZONE_TAKES_NOTHING',
    *run(view) {
      for (const { site, from, to } of closures(view)) {
        const arrivals = [...view.ofType('ADMIT'), ...view.ofType('CREATE')];
        yield* arrivals
          .filter(({ zone, at }) => zone === site && from < at.from && at.to < to)
          .map(show);
      }
    },
    doctor(view) {
      const { site, from } = closures(view)[0];
      rewrite(view.ofType('ADMIT')[0], { zone: site, timeMs: view.shown(site, 'after', from) });
    },
  },
  byTrials('DRAIN_TAKES_ORDERS'),
  byTrials('DRAIN_NEEDS_NO_SINK_LINK'),
];
