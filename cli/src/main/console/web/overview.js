// The first page: the whole federation.
import { html } from "./dom.js";
import { figures } from "./figures.js";
import { MAX_FLOWS, flowMap } from "./flows.js";
import { forgottenJobs } from "./forgotten.js";
import { attention, condition, dot, isShard } from "./health.js";
import { badge, count, latency, panel, siteLink, sum, table } from "./parts.js";
import { takeovers } from "./takeovers.js";
import { drains, transfers } from "./work.js";
import { writeOffs } from "./writeoffs.js";

/** @type {(now: Moment, past: Moment[]) => Child} */
export function overview(now, past) {
  const zones = now.sites.filter((site) => !isShard(site) && !site.write_off);
  const shards = now.sites.filter(isShard).length;
  const sink = shards > 1 ? `a sink of ${count(shards)} shards` : "the sink";
  const legend =
    now.flows.length > MAX_FLOWS
      ? `the busiest ${count(MAX_FLOWS)}; red is a silent link`
      : "width is rate; red is a silent link";
  return [
    figures(now, past, zones),
    takeovers(zones, now.sites),
    attention(now.sites),
    forgottenJobs(now.sites),
    writeOffs(now.sites),
    panel("flows", "Live flows", legend, flowMap(zones, now.flows)),
    panel("sites", "Zones", `${count(zones.length)} and ${sink}`, sites(now)),
    drains(zones, now.sites),
    transfers(zones, now.sites),
  ];
}

/** @type {(now: Moment) => Element} */
function sites(now) {
  // With 40 zones the table scrolls, so trouble goes to the top.
  /** @type {(site: Reading) => number} */
  const urgency = (site) => ["busy", "warn", "bad"].indexOf(condition(site)[0]);
  return table(
    ["Site", "State", "Replicas", ">Jobs", ">Protected", ">Out / min", ">p50", ">p99"],
    now.sites
      .toSorted((a, b) => urgency(b) - urgency(a))
      .map((site) => [
        siteLink(site.name),
        badge(...condition(site)),
        site.stopped ? "–" : html("span", { class: "dots" }, site.replicas.map(dot)),
        site.zone ? count(site.zone.held) : "–",
        site.zone?.protection ? count(site.zone.protection.protected_jobs) : "–",
        site.zone
          ? count(sum(now.flows.filter((it) => it.from === site.name).map((it) => it.perMinute)))
          : "–",
        latency(site.zone?.handoff_p50_ms),
        latency(site.zone?.handoff_p99_ms),
      ]),
  );
}
