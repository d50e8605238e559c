// The work in progress at some sites: drains and unsettled transfers.
import { html } from "./dom.js";
import { badge, count, duration, empty, panel, route, siteLink, sum, table } from "./parts.js";

const MAX_ENDED_DRAINS = 5;
const MAX_TRANSFERS = 50;

/** @type {(sites: Reading[]) => Element} */
export function drains(sites) {
  const all = sites
    .flatMap((site) => site.zone?.drains.map((drain) => ({ zone: site.name, ...drain })) ?? [])
    .sort((a, b) => Number(b.started_ms) - Number(a.started_ms));
  const open = all.filter((drain) => ["RUNNING", "PAUSED"].includes(drain.state));
  const shown = [...open, ...all.filter((it) => !open.includes(it)).slice(0, MAX_ENDED_DRAINS)];
  const note = `${count(open.length)} under way`;
  return panel("drains", "Drains", note, shown.length ? shown.map(progress) : empty("No drains."));
}

/** @type {(drain: Drain & {zone: string}) => Element} */
function progress({ zone, plan, state, moved, total, left }) {
  const tone =
    state === "RUNNING" ? "busy" : Number(left) ? "warn" : state === "FINISHED" ? "good" : "idle";
  const pace = plan.per_minute ? `${count(plan.per_minute)} a minute` : "uncapped";
  return html(
    "article",
    { class: "drain" },
    html(
      "p",
      {},
      siteLink(zone),
      html("bdi", {}, plan.reason || plan.id),
      badge(tone, state.toLowerCase()),
    ),
    html("progress", { class: tone, value: moved, max: total }),
    html(
      "small",
      {},
      `${count(moved)} of ${count(total)} moved · ${pace}`,
      Number(left) > 0 && ` · ${count(left)} could not move`,
    ),
  );
}

/** @type {(sites: Reading[]) => Element} */
export function transfers(sites) {
  const total = sum(sites.map((site) => site.zone?.unsettled));
  const rows = sites
    .flatMap((site) => site.transfers.map((transfer) => ({ from: site.name, ...transfer })))
    .sort((a, b) => Number(b.age_ms) - Number(a.age_ms))
    .slice(0, MAX_TRANSFERS)
    .map(({ job, from, to, age_ms, waiting_for }) => [
      html("a", { href: route({ job }), dir: "auto" }, job),
      `${from} → ${to}`,
      duration(age_ms),
      waiting_for,
    ]);
  return panel(
    "transfers",
    "Unsettled transfers",
    total > rows.length && `${count(rows.length)} of ${count(total)}; custody transfers lists all`,
    rows.length
      ? table(["Job", "Route", ">Age", "Waiting for"], rows)
      : empty("None in the zones that answer."),
  );
}
