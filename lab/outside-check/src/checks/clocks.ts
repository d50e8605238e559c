import { groupBy } from '../util.js';
import type { Check, View } from './view.js';

const DOUBT_MS = 10;

/** A check gives these the benefit of the doubt. They were written just as a leader changed. */
const looselyDated = (view: View) => view.links.filter(({ at }) => at.to - at.from > DOUBT_MS);

/** This one is of the check itself, which must not pass for want of knowing the time. */
export const clocksAreKnown: Check = {
  name: 'CLOCKS_ARE_KNOWN',
  *run(view) {
    const { stints, skewsMs } = view.history;
    const loose = looselyDated(view).length;
    if (loose > view.links.length / 10) yield `${loose} records are dated only loosely`;
    for (const { replica, offsetMs, errorMs } of stints) {
      if (Math.abs(offsetMs - (skewsMs[replica] ?? offsetMs)) > errorMs + 1)
        yield `${replica} was set ${skewsMs[replica]} ms ahead, and read as ${offsetMs}`;
    }
  },
  doctor({ history }) {
    for (const stint of history.stints) stint.errorMs += DOUBT_MS;
  },
};

export function describeClocks(view: View): string {
  const offsets = [...groupBy(view.history.stints, ({ replica }) => replica)].map(
    ([replica, stints]) => `${replica} ${stints.at(-1)?.offsetMs}`,
  );
  return (
    `Leaders' clocks ahead of the client's, in ms: ${offsets.sort().join(', ')}\n` +
    `All but ${looselyDated(view).length} records are dated to within ${DOUBT_MS} ms`
  );
}
