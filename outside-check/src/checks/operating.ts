import type { Call } from '../history.js';
import { ruleAgainst } from '../load/operator.js';
import { must } from '../util.js';
import { type Answered, type Check, type Link, quote, rewrite, show, type View } from './view.js';

const RULES = { CREATE: ['stay'], SEAL: ['leave'], ADMIT: ['enter', 'stay'] } as const;

const colourOf = (view: View, job: string) => view.chain(job)[0].labels.replace('colour=', '');

const policiesOf = (view: View, zone: string) =>
  view.answered('setPolicy').filter(({ site }) => site === zone);

/** Each drain, whether an operator or a `stay` rule began it, with the report of its end. */
function drains(view: View) {
  const byOperator = view.answered('startDrain').map(({ site, asked, sentAt }) => {
    const { id, labels, to } = must(asked.plan);
    return {
      site,
      id,
      to,
      sentAt,
      takes: (colour: string) => (labels?.colour ?? colour) === colour,
    };
  });
  const byPolicy = view
    .answered('setPolicy')
    .filter(({ asked }) => asked.policy?.stay)
    .map(({ site, asked, answer, sentAt }) => {
      const takes = (colour: string) => asked.policy?.stay === ruleAgainst(colour);
      return { site, id: answer.drain, to: undefined, sentAt, takes };
    });
  const ends = view.answered('getDrain').filter(({ answer }) => answer.drain?.state === 'FINISHED');
  return [...byOperator, ...byPolicy].map((drain) => ({
    ...drain,
    end: ends.find(({ site, asked }) => site === drain.site && asked.id === drain.id),
  }));
}

/** The time in which a drain of a whole zone surely had it closed. */
function closures(view: View) {
  return view
    .answered('startDrain')
    .filter(({ asked }) => !asked.plan?.labels)
    .map(({ site, answeredAt }) => {
      const reopen = view
        .answered('reopen')
        .find((call) => call.site === site && call.sentAt > answeredAt);
      return { site, from: answeredAt, to: reopen?.sentAt ?? Infinity };
    });
}

export const operating: Check[] = [
  {
    name: 'POLICY_IS_OBEYED',
    *run(view) {
      for (const [type, rules] of Object.entries(RULES)) {
        for (const link of view.ofType(type)) {
          const sets = policiesOf(view, link.zone);
          const applied = sets.find(({ answer }) => answer.policy?.version === link.policyVersion);
          const against = ruleAgainst(colourOf(view, link.job));
          if (rules.some((rule) => applied?.asked.policy?.[rule] === against)) {
            yield `${show(link)} breaks ${quote(must(applied))}`;
          }
          const newer = sets.find(
            ({ answer, answeredAt }) =>
              answeredAt < link.timeMs && must(answer.policy).version > link.policyVersion,
          );
          if (newer) yield `${show(link)} ignores ${quote(newer)}`;
        }
      }
    },
    doctor(view) {
      const { site, asked, answer } = must(
        view.answered('setPolicy').find(({ asked }) => asked.policy?.enter),
      );
      const create = view
        .ofType('CREATE')
        .find(({ job }) => ruleAgainst(colourOf(view, job)) === asked.policy?.enter);
      const policyVersion = must(answer.policy).version;
      rewrite(view.ofType('ADMIT')[0], { job: must(create).job, zone: site, policyVersion });
    },
  },
  {
    name: 'ONLY_A_RULE_FORBIDS',
    *run(view) {
      const mayHold = (move: Answered<'move'>, sets: Call[], lifts: Call[]) =>
        sets.some((set) => {
          const lift = lifts.find(({ site, sentAt }) => site === set.site && sentAt > set.sentAt);
          return set.sentAt <= move.answeredAt && (lift?.answeredAt ?? Infinity) >= move.sentAt;
        });
      const policies = view.answered('setPolicy');
      for (const move of view.moves('FORBIDDEN')) {
        const against = ruleAgainst(colourOf(view, must(move.asked.job)));
        const sets = policies.filter(({ site, asked: { policy } }) =>
          site === move.site
            ? policy?.leave === against
            : site === move.asked.to && [policy?.enter, policy?.stay].includes(against),
        );
        if (!mayHold(move, sets, policies)) yield quote(move);
      }
      for (const move of view.moves('DESTINATION_CLOSED')) {
        const sets = view
          .answered('startDrain')
          .filter(({ site, asked }) => site === move.asked.to && !asked.plan?.labels);
        if (!mayHold(move, sets, view.answered('reopen'))) yield quote(move);
      }
    },
    doctor(view) {
      const [first] = view.answered('move');
      Object.assign(first, { sentAt: 0, answeredAt: 1 }).answer.outcome = 'FORBIDDEN';
    },
  },
  {
    name: 'DRAIN_MOVES_OR_NAMES',
    *run(view) {
      for (const { site, id, to, sentAt, takes, end } of drains(view)) {
        if (!end) {
          yield `drain ${id} of ${site} never ended`;
          continue;
        }
        const { drain, leftJobs, next } = end.answer;
        if (!next && drain?.left !== leftJobs.length) yield `miscounted: ${quote(end)}`;
        const moved = view
          .ofType('SEAL')
          .filter((seal) => seal.reason === id && view.after(seal)?.type === 'ADMIT');
        if (
          moved.length > must(drain).moved ||
          must(drain).moved + must(drain).left > must(drain).total
        )
          yield `miscounted: ${quote(end)}`;
        const named = new Set(leftJobs.filter(({ reason }) => reason).map(({ job }) => job));
        const leaves = (link: Link) => link.type === 'RETIRE' || link.type === 'ADMIT';
        for (const [job, chain] of view.chains) {
          const isTaken = takes(colourOf(view, job));
          const before = chain.filter((link) => link.timeMs < sentAt).at(-1);
          const wasHere =
            before?.type !== 'RETIRE' &&
            (before?.type === 'ABORT' ? before.peer : before?.zone) === site;
          const left = chain.some(
            (link) => link.timeMs >= sentAt && link.timeMs <= end.answeredAt && leaves(link),
          );
          if (isTaken && wasHere && !left && !named.has(job) && !next) yield `${id} forgot ${job}`;
          const strays = (link: Link) =>
            link.type === 'SEAL' &&
            link.reason === id &&
            !(isTaken && (to?.includes(link.peer) ?? true));
          yield* chain.filter(strays).map((link) => `${id} had no business with ${show(link)}`);
        }
      }
    },
    doctor(view) {
      const { site, sentAt } = must(drains(view).find(({ takes }) => takes('unheard-of')));
      rewrite(view.ofType('CREATE')[0], { job: 'forgotten', zone: site, timeMs: sentAt - 1 });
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
  {
    name: 'BAD_CALL_IS_REFUSED',
    *run(view) {
      for (const call of view.history.calls) {
        if (!call.expect || call.expect === 'STALE') continue;
        if (call.refusal?.code !== call.expect || !call.refusal.message) yield quote(call);
      }
      yield* view.links.filter((link) => link.requestId === 'blunder').map(show);
    },
    doctor({ history }) {
      must(history.calls.find(({ expect }) => expect === 'PERMISSION_DENIED')).refusal = undefined;
    },
  },
];
