// When each policy and closure was in force, as far as the times of the calls can tell.
import type { Call } from '../history.js';
import { ruleAgainst } from '../load/operator.js';
import type { Period } from './time.js';
import type { View } from './view.js';

function mayHold(sets: Call[], lifts: Call[], { from, to }: Period): boolean {
  return sets.some((set) => {
    const lift = lifts.find(({ site, sentAt }) => site === set.site && sentAt > set.sentAt);
    return set.sentAt <= to && (lift?.answeredAt ?? Infinity) >= from;
  });
}

export function mayForbid(
  view: View,
  colour: string | undefined,
  from: string,
  to: string,
  period: Period,
) {
  const against = ruleAgainst(colour ?? '');
  const policies = view.answered('setPolicy');
  const sets = policies.filter(({ site, asked: { policy } }) =>
    site === from
      ? policy?.leave === against
      : site === to && [policy?.enter, policy?.stay].includes(against),
  );
  return mayHold(sets, policies, period);
}

const closings = (view: View) => [
  ...view.answered('startDrain').filter(({ asked }) => !asked.plan?.labels),
  ...view.answered('close'),
];

export function mayBeClosed(view: View, zone: string, period: Period): boolean {
  const sets = closings(view).filter(({ site }) => site === zone);
  return mayHold(sets, view.answered('reopen'), period);
}

/** The times in which a zone was surely closed. */
export function closures(view: View): (Period & { site: string })[] {
  return closings(view).map(({ site, answeredAt }) => {
    const reopen = view
      .answered('reopen')
      .find((call) => call.site === site && call.sentAt >= answeredAt);
    return { site, from: answeredAt, to: reopen?.sentAt ?? Infinity };
  });
}
