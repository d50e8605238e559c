// Puts the sites' times on the client's clock. A site's leader dates what it writes, so this needs
// each replica's offset, and who led when. Neither is taken from the records that are judged.
import { groupBy, must } from '../util.js';

/** On the client's clock, with both ends included. */
export interface Period {
  from: number;
  to: number;
}

/** What one replica said of itself, between two times of the client's. */
export interface Reading {
  site: string;
  replica: string;
  sentAt: number;
  answeredAt: number;
  timeMs: number;
  role: string;
  term: number;
}

/** A period in which a replica may have led, and how far ahead its clock was then. */
export interface Stint extends Period {
  site: string;
  replica: string;
  offsetMs: number;
  errorMs: number;
}

/** No clock gains or loses more than this share of the time, which is half a millisecond a window. */
const DRIFT = 1e-4;
const WINDOW_MS = 5000;

/** When a site's clock showed this time. A site with no stints shares the client's clock. */
export function whenShown(stints: Stint[] | undefined, timeMs: number): Period {
  if (!stints) return { from: timeMs, to: timeMs };
  const fits = stints.filter(
    ({ from, to, offsetMs, errorMs }) =>
      from - errorMs <= timeMs - offsetMs && timeMs - offsetMs <= to + errorMs,
  );
  // A time that no leader's clock can have shown has no place, so it widens to every offset.
  const among = fits.length ? fits : stints;
  return {
    from: timeMs - Math.max(...among.map(({ offsetMs, errorMs }) => offsetMs + errorMs)),
    to: timeMs - Math.min(...among.map(({ offsetMs, errorMs }) => offsetMs - errorMs)),
  };
}

export function stintsOf(readings: Reading[]): Stint[] {
  return [...groupBy(readings, ({ site }) => site)].flatMap(([site, ofSite]) => {
    const byReplica = groupBy(ofSite, ({ replica }) => replica);
    return mayHaveLed(ofSite, byReplica).flatMap(({ replica, from, to }) => {
      const own = must(byReplica.get(replica));
      const stints = [];
      for (let start = from; start <= to; start += WINDOW_MS) {
        const window = { from: start, to: Math.min(to, start + WINDOW_MS) };
        stints.push({ site, replica, ...window, ...offsetIn(window, own) });
      }
      return stints;
    });
  });
}

/**
 * Nobody else leads from when a leader is first seen, for as long as a majority is seen in no later
 * term. In between it may be either leader, or anyone if a term went by unseen.
 */
function mayHaveLed(readings: Reading[], byReplica: Map<string, Reading[]>) {
  const leading = readings.filter(({ role }) => role === 'LEADER');
  const firsts = [...groupBy(leading, ({ term }) => `${term}`).values()]
    .map(([first]) => first)
    .sort((a, b) => a.term - b.term);
  const sureUntil = ({ term }: Reading) => {
    // A waiting replica may have lost its term with its disk.
    const isNoLater = (reading: Reading) => reading.role !== 'WAITING' && reading.term <= term;
    const lasts = [...byReplica.values()].map((own) => own.filter(isNoLater).at(-1)?.sentAt ?? 0);
    return Math.max(readings[0].sentAt, lasts.sort((a, b) => b - a)[lasts.length >> 1]);
  };
  const end = must(readings.at(-1)).answeredAt + WINDOW_MS;
  return firsts.flatMap((first, n) => {
    const [before, next] = [firsts[n - 1], firsts[n + 1]];
    const from = Math.min(before ? sureUntil(before) : Infinity, first.sentAt);
    const unseen = before && first.term > before.term + 1 ? [...byReplica.keys()] : [];
    return [
      { replica: first.replica, from, to: next?.answeredAt ?? end },
      ...unseen.map((replica) => ({ replica, from, to: first.answeredAt })),
    ];
  });
}

/**
 * As in NTP: the middle of what the quickest exchanges allow. If the way there is slower than the
 * way back, that is wrong by half the difference, but never dates an event outside its own call.
 * So the error is only rounding, a clock that was set meanwhile, and answers that were unusually slow.
 */
function offsetIn(window: Period, own: Reading[]) {
  const distanceMs = ({ sentAt }: Reading) => Math.max(0, window.from - sentAt, sentAt - window.to);
  const bounds = (readings: Reading[]) => {
    let [least, most] = [-Infinity, Infinity];
    for (const reading of readings) {
      const driftMs = DRIFT * distanceMs(reading);
      least = Math.max(least, reading.timeMs - reading.answeredAt - driftMs);
      most = Math.min(most, reading.timeMs - reading.sentAt + driftMs);
    }
    return { least, most };
  };
  // If the readings contradict each other the clock has been set, and only those nearby count.
  const overall = bounds(own);
  const near = own.filter((reading) => distanceMs(reading) <= WINDOW_MS);
  const { least, most } = overall.least > overall.most + 1 && near.length ? bounds(near) : overall;
  const quickest = own.reduce((ms, it) => Math.min(ms, it.answeredAt - it.sentAt), Infinity);
  const unexplained = Math.max(0, least - most, most - least - quickest);
  return { offsetMs: Math.round((least + most) / 2), errorMs: 1 + Math.round(unexplained / 2) };
}
