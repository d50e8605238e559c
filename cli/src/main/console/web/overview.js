// The first page: the whole federation.
import { html, svg } from "./dom.js";
import { MAX_FLOWS, flowMap } from "./flows.js";
import { HANDOFF_PROMISE_MS, SINK, attention, condition, dot, serves } from "./health.js";
import { badge, count, duration, panel, siteLink, sum, table } from "./parts.js";
import { drains, transfers } from "./work.js";
import { writeOffs } from "./writeoffs.js";

/** @type {(now: Moment, past: Moment[]) => Child} */
export function overview(now, past) {
  const zones = now.sites.filter((site) => !SINK.test(site.name) && !site.write_off);
  const shards = now.sites.filter((site) => SINK.test(site.name)).length;
  const sink = shards > 1 ? `a sink of ${count(shards)} shards` : "the sink";
  const legend =
    now.flows.length > MAX_FLOWS
      ? `the busiest ${count(MAX_FLOWS)}; red is a silent link`
      : "width is rate; red is a silent link";
  return [
    figures(now, past, zones),
    attention(now.sites),
    writeOffs(now.sites),
    panel("flows", "Live flows", legend, flowMap(zones, now.flows)),
    panel("sites", "Zones", `${count(zones.length)} and ${sink}`, sites(now)),
    drains(zones, now.sites),
    transfers(zones),
  ];
}

/** @type {(now: Moment, past: Moment[], zones: Reading[]) => Element} */
function figures(now, past, zones) {
  const replicas = now.sites.flatMap((site) => site.replicas);
  const down = replicas.filter((replica) => !serves(replica)).length;
  const silent = zones.filter((site) => !site.zone).length;
  const stopped = now.sites.filter((site) => SINK.test(site.name) && !pays(site));
  const running = stopped.length
    ? `but ${stopped.map((shard) => shard.name).join(", ")} pays nothing`
    : `${count(sum(zones.map((site) => site.zone?.running)))} running`;
  const held = silent ? `in the ${count(zones.length - silent)} zones that answer` : running;
  const stranded = sum(now.sites.map((site) => site.write_off?.stranded?.count));
  /** @type {(value: number) => string} */
  const rate = (value) => (now.hasRates ? count(value) : "–");
  const slow = now.worstP99Ms > HANDOFF_PROMISE_MS;
  return html(
    "section",
    { class: "figures", "data-key": "figures" },
    figure(
      "Jobs held",
      count(sum(zones.map((site) => site.zone?.held))),
      silent > 0 || stopped.length > 0,
      [held, stranded > 0 && `; ${count(stranded)} more stranded`],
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
    figure(
      "Replicas serving",
      `${count(replicas.length - down)} / ${count(replicas.length)}`,
      down > 0,
      down ? `${count(down)} down or waiting` : "all are up",
    ),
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

/** @type {(ms: number | undefined) => string} */
const latency = (ms) => (ms ? duration(ms) : "–");

/** @type {(now: Moment) => Element} */
function sites(now) {
  // With 40 zones the table scrolls, so trouble goes to the top.
  /** @type {(site: Reading) => number} */
  const urgency = (site) => ["busy", "warn", "bad"].indexOf(condition(site)[0]);
  return table(
    ["Site", "State", "Replicas", ">Jobs", ">Out / min", ">p50", ">p99"],
    now.sites
      .toSorted((a, b) => urgency(b) - urgency(a))
      .map((site) => [
        siteLink(site.name),
        badge(...condition(site)),
        html("span", { class: "dots" }, site.replicas.map(dot)),
        site.zone ? count(site.zone.held) : "–",
        site.zone
          ? count(sum(now.flows.filter((it) => it.from === site.name).map((it) => it.perMinute)))
          : "–",
        latency(site.zone?.handoff_p50_ms),
        latency(site.zone?.handoff_p99_ms),
      ]),
  );
}
