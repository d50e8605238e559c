// The row of figures at the top of the first page.
import { html, svg } from "./dom.js";
import { HANDOFF_PROMISE_MS, isShard, serves } from "./health.js";
import { merged, percentile } from "./histogram.js";
import { count, duration, latency, siteLink, sum } from "./parts.js";

const OVERDUE_SHOWN_MS = 5000;

/** @type {(now: Moment, past: Moment[], zones: Reading[]) => Element} */
export function figures(now, past, zones) {
  const replicas = now.sites.flatMap((site) => (site.stopped ? [] : site.replicas));
  const down = replicas.filter((replica) => !serves(replica)).length;
  const silent = zones.filter((site) => !site.zone && !site.stopped).length;
  const answering = zones.filter((site) => site.zone).length;
  const shards = now.sites.filter(isShard);
  const notPaying = shards.filter((shard) => !pays(shard));
  const running = notPaying.length
    ? `but ${notPaying.map((shard) => shard.name).join(", ")} pays nothing`
    : `${count(sum(zones.map((site) => site.zone?.running)))} started`;
  const held = silent ? `in ${count(answering)} of ${count(answering + silent)} zones` : running;
  const stranded = sum(now.sites.map((site) => site.write_off?.stranded?.count));
  const forgotten = sum(zones.map((site) => site.forgotten?.count));
  const copied = sum(zones.map((site) => site.zone?.protection?.protected_jobs));
  /** @type {(value: number) => string} */
  const rate = (value) => (now.hasRates ? count(value) : "–");
  const slow = now.worstP99Ms > HANDOFF_PROMISE_MS;
  return html(
    "section",
    { class: "figures", "data-key": "figures" },
    figure(
      "Jobs held",
      count(sum(zones.map((site) => site.zone?.held))),
      silent > 0 || notPaying.length > 0 || forgotten > 0,
      [
        held,
        copied > 0 && `; ${count(copied)} protected`,
        forgotten > 0 && `; ${count(forgotten)} forgotten`,
        stranded > 0 && `; ${count(stranded)} more stranded`,
      ],
    ),
    figure(
      "Moves a minute",
      rate(now.movesPerMinute),
      false,
      trend(past.map((it) => it.movesPerMinute)),
    ),
    figure(
      "Worst p99 handoff",
      latency(now.worstP99Ms),
      slow,
      trend(past.map((it) => it.worstP99Ms)),
    ),
    figure("Unsettled", count(now.unsettled), false, trend(past.map((it) => it.unsettled))),
    figure(
      "Payments a second",
      rate(now.paymentsPerSecond),
      false,
      trend(past.map((it) => it.paymentsPerSecond)),
    ),
    lateness(now, zones),
    offsite(shards),
    figure(
      "Replicas serving",
      `${count(replicas.length - down)} / ${count(replicas.length)}`,
      down > 0,
      down
        ? `${count(down)} down or waiting`
        : ["all are up", zones.some((site) => site.stopped) && ", except in stopped zones"],
    ),
  );
}

/**
 * A percentile counts only the steps that were paid, so a step that is long overdue replaces it.
 * Only workers know of those.
 * @type {(now: Moment, zones: Reading[]) => Element}
 */
function lateness(now, zones) {
  const unwatched = zones.find(({ zone, stopped, write_off }) =>
    zone ? zone.workers.length === 0 && Number(zone.held) > 0 : !stopped && !write_off,
  );
  if (unwatched)
    return figure("Payments' lateness", "unknown", true, [
      "no worker reports from ",
      siteLink(unwatched.name),
    ]);
  const [worst] = zones
    .flatMap(
      ({ name, zone }) => zone?.workers.map((it) => ({ name, ms: Number(it.overdue_ms) })) ?? [],
    )
    .sort((a, b) => b.ms - a.ms);
  const p99 = percentile(merged([...now.lateness.values()]), 0.99);
  return worst && worst.ms >= OVERDUE_SHOWN_MS
    ? figure("Payments' lateness", duration(worst.ms), true, [
        "a step is still unpaid in ",
        siteLink(worst.name),
      ])
    : figure("Payments' lateness", p99, false, "p99 of those made in the last minute");
}

/**
 * The worst lag, and the oldest of the shards' newest backups.
 * @type {(shards: Reading[]) => Element}
 */
function offsite(shards) {
  const label = "Off-site log's lag";
  const silent = shards.find((shard) => !shard.sink);
  if (silent) return figure(label, "–", true, [siteLink(silent.name), " does not answer"]);
  const worrying = shards
    .flatMap((shard) => shard.problems)
    .some(({ kind }) => kind === "OFFSITE_BEHIND" || kind === "BACKUP_FAILING");
  const failing = shards.find((shard) => shard.sink?.offsite?.problem);
  if (failing) return figure(label, "failing", true, [siteLink(failing.name), " ships nothing"]);
  const without = shards.find((shard) => !shard.sink?.offsite?.begun);
  if (without)
    return figure(label, "–", worrying, [siteLink(without.name), " keeps no off-site log"]);
  const logs = shards.flatMap((shard) => shard.sink?.offsite ?? []);
  const backup = logs.every((log) => Number(log.backup_time_ms))
    ? `backed up ${duration(Math.max(...logs.map((log) => Number(log.backup_age_ms))))} ago`
    : "no backup yet";
  return figure(
    label,
    duration(Math.max(...logs.map((log) => Number(log.lag_ms)))),
    worrying,
    backup,
  );
}

/** @type {(shard: Reading) => boolean} */
const pays = ({ sink }) => sink !== undefined && !sink.halted && !sink.awaiting;

/** @type {(label: string, value: string, worrying: boolean, detail: Child) => Element} */
function figure(label, value, worrying, detail) {
  return html(
    "div",
    { class: "figure" },
    html("h2", {}, label),
    html("strong", worrying ? { class: "warn" } : {}, value),
    html("small", {}, detail),
  );
}

/** @type {(values: number[]) => Element} */
function trend(values) {
  const top = Math.max(1, ...values);
  const points = (values.length > 1 ? values : [])
    .map((value, i) => [(100 * i) / Math.max(1, values.length - 1), 24 - (22 * value) / top].join())
    .join(" ");
  return svg(
    "svg",
    { viewBox: "0 0 100 25", preserveAspectRatio: "none", class: "trend" },
    svg("polygon", { points: `0,25 ${points} 100,25` }),
    svg("polyline", { points }),
  );
}
