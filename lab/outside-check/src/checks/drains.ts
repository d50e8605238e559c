import { ZONES } from '../cluster/cluster.js';
import { ruleAgainst } from '../load/operator.js';
import { must } from '../util.js';
import { closures, mayBeClosed, mayForbid } from './rules.js';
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
    const { left, endedMs } = end?.answer.drain ?? {};
    const until = left && drain.id?.startsWith('policy-') ? must(endedMs) : Infinity;
    return {
      ...drain,
      to: drain.to ?? ZONES.filter((zone) => zone !== drain.site),
      end: end && { ...end.answer, ...must(end.answer.drain) },
      seals: view
        .ofType('SEAL')
        .filter(
          (seal) => seal.zone === drain.site && seal.reason === reason && seal.timeMs <= until,
        ),
    };
  });
}

const finished = (view: View) =>
  drains(view).flatMap(({ end, ...drain }) => (end?.state === 'FINISHED' ? { ...drain, end } : []));

/** The zone that answers for a job at a time. A sealed job is its sender's until it is admitted. */
function keeperAt(chain: Link[], time: number): string | undefined {
  const last = chain.filter((link) => link.timeMs <= time).at(-1);
  if (last?.type === 'RETIRE') return undefined;
  return last?.type === 'ABORT' ? last.peer : last?.zone;
}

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
    staged: true,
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
          if (end.next || !takes(job) || named.has(job) || keeperAt(chain, end.endedMs) !== site)
            continue;
          const cameLater =
            keeperAt(chain, sentAt - 1) !== site ||
            chain.some(
              ({ type, timeMs }) => type === 'ADMIT' && sentAt <= timeMs && timeMs <= end.endedMs,
            );
          if (keepsOut || !cameLater)
            yield `drain ${id} of ${site} finished, neither moving nor naming ${job}`;
        }
      }
    },
    doctor(view) {
      const { end, seals } = must(finished(view).find(({ id }) => id === 'held'));
      must(end.drain).endedMs = seals[0].timeMs;
    },
  },
  {
    name: 'DRAIN_LEAVES_ONLY_THE_BLOCKED',
    staged: true,
    *run(view) {
      for (const { site, id, to, sentAt, end } of finished(view)) {
        if (end.endedMs - sentAt >= PATIENCE_MS) continue;
        for (const left of end.leftJobs) {
          const isBlocked = (zone: string) => {
            const period = { from: lastHeard(view, [site, zone], sentAt), to: end.endedMs };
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
      const { end, seals } = must(finished(view).find(({ id }) => id === 'held'));
      end.leftJobs.push({ job: seals[0].job, reason: 'tired', ruleFailed: false });
    },
  },
  {
    name: 'DRAIN_KEEPS_TO_ITS_PLAN',
    staged: true,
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
          orders.find(({ asked }) => asked.state === 'CANCELLED')?.answeredAt ?? end.endedMs;
        for (const seal of seals) {
          if (!takes(seal.job) || !to.includes(seal.peer))
            yield `${id} had no business with ${show(seal)}`;
          if (paused < seal.timeMs && seal.timeMs < resumed)
            yield `${id} was paused at ${show(seal)}`;
          if (ended < seal.timeMs) yield `${id} had ended before ${show(seal)}`;
        }
        // No order lowers a pace, so the last is the highest. A second's worth may go at once.
        const allowed = (must(end.plan).perMinute * (ended - end.startedMs + 1000)) / 60_000;
        const jobs = new Set(seals.map(({ job }) => job)).size;
        if (allowed && jobs > allowed + 1)
          yield `${id} sealed ${jobs} jobs in the time for ${allowed}`;
      }
    },
    doctor(view) {
      const { seals } = must(drains(view).find(({ end }) => end?.state === 'CANCELLED'));
      rewrite(seals[0], { timeMs: view.history.at });
    },
  },
  {
    name: 'DRAIN_LISTS_ITS_MOVES',
    *run(view) {
      const pages = view.answered('getDrain').filter(({ asked }) => asked.movedFrom !== undefined);
      for (const { id, seals } of finished(view)) {
        const own = pages.filter(({ asked }) => asked.id === id);
        if (own.at(-1)?.answer.nextMoved !== 0) continue;
        const listed = own
          .flatMap(({ answer }) => answer.movedJobs)
          .map(({ job, to, epoch }) => `${job} ${to} ${epoch}`);
        const made = seals
          .filter((seal) => view.after(seal)?.type === 'ADMIT')
          .map(({ job, peer, epoch }) => `${job} ${peer} ${epoch + 1}`);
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
    name: 'CLOSED_ZONE_TAKES_NOTHING',
    *run(view) {
      for (const { site, from, to } of closures(view)) {
        const arrivals = [...view.ofType('ADMIT'), ...view.ofType('CREATE')];
        yield* arrivals
          .filter(({ zone, timeMs }) => zone === site && from < timeMs && timeMs < to)
          .map(show);
      }
    },
    doctor(view) {
      const { site, from } = closures(view)[0];
      rewrite(view.ofType('ADMIT')[0], { zone: site, timeMs: from + 1 });
    },
  },
  byTrials('DRAIN_TAKES_ORDERS'),
  byTrials('DRAIN_NEEDS_NO_SINK_LINK'),
];
