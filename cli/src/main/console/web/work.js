// The work in progress at some sites: drains and unfinished moves.
import { html } from "./dom.js";
import { linkState } from "./health.js";
import {
  badge,
  count,
  duration,
  empty,
  jobLink,
  jobLinks,
  panel,
  prose,
  siteLink,
  sum,
  table,
} from "./parts.js";

const MAX_ENDED_DRAINS = 5;
const MAX_TRANSFERS = 50;
const MEGABYTES = new Intl.NumberFormat("en", {
  style: "unit",
  unit: "megabyte",
  maximumSignificantDigits: 3,
});

/** @type {Record<string, string>} */
const LIMITS = {
  PACE: "its pace",
  SENDER: "this zone",
  LINK: "the links",
  DESTINATION: "the receivers",
  WORKERS: "workers that may not run the jobs",
  SINK: "the sink",
};

/** @type {(sites: Reading[], federation: Reading[]) => Element} */
export function drains(sites, federation) {
  const all = sites
    .flatMap((site) => site.drains.map((drain) => ({ site, ...drain })))
    .sort((a, b) => Number(b.info.started_ms) - Number(a.info.started_ms));
  const open = all.filter(({ info }) => ["RUNNING", "PAUSED"].includes(info.state));
  const shown = [...open, ...all.filter((it) => !open.includes(it)).slice(0, MAX_ENDED_DRAINS)];
  const note = `${count(open.length)} under way`;
  return panel(
    "drains",
    "Drains",
    note,
    shown.length ? shown.map((it) => progress(it, federation)) : empty("No drains."),
  );
}

/** @type {(drain: Drain & {site: Reading}, federation: Reading[]) => Element} */
function progress({ site, info, reasons }, federation) {
  const { plan, moved, total, left } = info;
  const [tone, word, why] = drainState(site, info, federation);
  const pace = plan.per_minute ? `${count(plan.per_minute)} a minute` : "uncapped";
  const named = sum(reasons.map((reason) => reason.first.length));
  return html(
    "article",
    { class: "drain", "data-key": `${site.name} ${plan.id}` },
    html(
      "p",
      {},
      siteLink(site.name),
      html("code", {}, plan.id),
      html("bdi", {}, plan.reason),
      badge(tone, word),
    ),
    html("progress", { class: tone, value: moved, max: total }),
    html(
      "small",
      {},
      `${count(moved)} of ${count(total)} moved · ${pace}`,
      why && ` · ${why}`,
      Number(left) > 0 &&
        ` · ${count(left)} ${info.state === "CANCELLED" ? "stayed" : "could not move"}`,
      Number(left) > named &&
        prose(`; \`custody drain watch ${site.name} ${plan.id} --json\` lists all`),
    ),
    word === "running" && forecast(info),
    reasons.map((it) => jobLinks(`${count(it.count)}: ${it.text}`, it.first, it.count)),
  );
}

/** @type {(drain: Drain["info"]) => Child} */
function forecast({ progress }) {
  if (!progress) return false;
  const { left_ms, jobs_per_second, bytes_per_second } = progress;
  const limit = LIMITS[progress.limit];
  const parts = [
    left_ms ? `About ${duration(left_ms)} left` : "Time left unknown",
    `${count(60 * jobs_per_second)} jobs a minute`,
    Number(bytes_per_second) >= 10_000 && `${MEGABYTES.format(Number(bytes_per_second) / 1e6)}/s`,
    limit && `limited by ${limit}`,
  ];
  return html("div", { class: "forecast" }, parts.filter(Boolean).join(" · "));
}

/** @type {(site: Reading, drain: Drain["info"], federation: Reading[]) => [tone: string, word: string, why?: string]} */
function drainState({ name, zone }, { state, plan, left }, federation) {
  if (state !== "RUNNING") {
    return [Number(left) ? "warn" : state === "FINISHED" ? "good" : "idle", state.toLowerCase()];
  }
  if (!zone) return ["bad", "unknown", `as last seen, since ${name} does not answer`];
  const obstacles = zone.links
    .filter((link) => plan.to.length === 0 || plan.to.includes(link.zone))
    .map((link) => {
      const isDown = federation.some(
        (it) => it.name === link.zone && !it.zone && !it.write_off && !it.stopped,
      );
      const why = isDown ? "down" : linkState(link, federation);
      return why ? `${link.zone} is ${why}` : link.unfit && `${link.zone} ${link.unfit}`;
    });
  if (!obstacles.includes("")) return ["warn", "stalled", obstacles.join(", ")];
  return zone.sink_reachable
    ? ["busy", "running"]
    : ["warn", "running", `${name} cannot reach the sink, which each move waits for`];
}

/** @type {(sites: Reading[], federation: Reading[]) => Element} */
export function transfers(sites, federation) {
  /** @type {(zone: string) => Child} */
  const ifLost = (zone) =>
    federation.some((it) => it.name === zone && it.write_off && !it.write_off.is_final) &&
    html("small", {}, `${zone} is declared lost`);
  const waiting = sum(sites.flatMap((site) => site.zone?.links.map((it) => it.waiting) ?? []));
  const total = waiting + sum(sites.map((site) => site.zone?.unsettled));
  const rows = sites
    .flatMap((site) => site.transfers.map((transfer) => ({ from: site.name, ...transfer })))
    .sort((a, b) => Number(b.age_ms) - Number(a.age_ms))
    .slice(0, MAX_TRANSFERS)
    .map(({ job, from, to, age_ms, waiting_for, unsealed }) => [
      jobLink(job),
      `${from} → ${to}`,
      duration(age_ms),
      [waiting_for, ifLost(to), unsealed && html("small", {}, "not sealed, so its job runs")],
    ]);
  return panel(
    "transfers",
    "Unfinished moves",
    // No zone counts the moves that await only the sink, so a full page may hide any number.
    total > rows.length
      ? `${count(rows.length)} of ${count(total)}; custody transfers lists all`
      : rows.length === MAX_TRANSFERS && "there may be more; custody transfers lists all",
    rows.length
      ? table(["Job", "Route", ">Age", "Waiting for"], rows)
      : empty("None in the zones that answer."),
  );
}
