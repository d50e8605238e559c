// Turns the sites' running totals into rates, and remembers the last two minutes.
import { leaderOf, linkState } from "./health.js";
import { since } from "./histogram.js";
import { sum } from "./parts.js";

const KEPT = 120;
const RATE_WINDOW = 5;
const LATENESS_WINDOW_MS = 60_000;

/** @type {Moment[]} */
export const moments = [];

/** @type {(sites: Reading[]) => void} */
export function record(sites) {
  const flows = sites.flatMap(flowsFrom);
  moments.push({
    sites,
    flows,
    // A rate needs two readings of a site, and a new console may be given the same one twice.
    hasRates: sites.every((site) => !(site.zone ?? site.sink) || earlier(site) !== undefined),
    movesPerMinute: sum(flows.map((flow) => flow.perMinute)),
    paymentsPerSecond: sum(sites.map(paymentsPerSecond)),
    // A zone's figure covers its last thousand moves, however long ago those were.
    worstP99Ms: Math.max(0, ...sites.map((site) => site.zone?.handoff_p99_ms ?? 0)),
    lateness: new Map(sites.map((site) => [site.name, recentLateness(site)])),
    unsettled: sum(sites.map((site) => site.zone?.unsettled)),
  });
  if (moments.length > KEPT) moments.shift();
}

/** @type {(site: Reading) => Reading | undefined} */
function earlier(site) {
  return moments
    .slice(-RATE_WINDOW)
    .flatMap((moment) => moment.sites)
    .find((it) => it.name === site.name && (it.zone ?? it.sink) && it.time_ms < site.time_ms);
}

/** @type {(now: Count | undefined, before: Count | undefined, ms: number) => number} */
const perSecond = (now, before, ms) =>
  now && before ? (Math.max(0, Number(now) - Number(before)) * 1000) / ms : 0;

/** @type {(site: Reading) => number} */
function paymentsPerSecond(site) {
  const then = earlier(site);
  return then
    ? perSecond(site.sink?.payments, then.sink?.payments, site.time_ms - then.time_ms)
    : 0;
}

/**
 * Each replica counts from its own start, so only readings of one leader can be compared.
 * @type {(site: Reading) => Histogram | undefined}
 */
function recentLateness(site) {
  if (!site.sink?.lateness) return undefined;
  const before = moments
    .map((moment) => moment.sites.find((it) => it.name === site.name))
    .find(
      (it) =>
        it?.sink &&
        it.time_ms >= site.time_ms - LATENESS_WINDOW_MS &&
        leaderOf(it)?.term === leaderOf(site)?.term,
    )?.sink?.lateness;
  return before && since(site.sink.lateness, before);
}

/** @type {(site: Reading) => Flow[]} */
function flowsFrom(site) {
  const then = earlier(site);
  const admitted = new Map(then?.zone?.links.map((link) => [link.zone, link.admitted]));
  return (site.zone?.links ?? [])
    .map((link) => ({
      from: site.name,
      to: link.zone,
      silent: linkState(link, []) === "silent",
      perMinute: then
        ? 60 * perSecond(link.admitted, admitted.get(link.zone), site.time_ms - then.time_ms)
        : 0,
    }))
    .filter((flow) => flow.perMinute > 0 || flow.silent);
}
