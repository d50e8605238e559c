// Shows the server's verdict on each site, which is that of `custody status`.
import { html } from "./dom.js";
import { count, panel, prose, siteLink } from "./parts.js";

export const HANDOFF_PROMISE_MS = 500;
const SINK = /^sink(-\d+-of-\d+)?$/;

/** @type {(site: Reading) => boolean} */
export const isShard = ({ name }) => SINK.test(name);

const TONES = { FAILING: "bad", WARNING: "warn" };
const MAX_SITES_NAMED = 6;
const STOPS_A_SITE = new Set(["NO_LEADER", "SINK_HALTED", "SINK_WAITING", "ZONE_RESTORED"]);

/**
 * Its worst problem, or else what it is doing.
 * @type {(site: Reading) => [tone: string, text: string]}
 */
export function condition({ zone, drains, write_off, stopped, absences, problems: [worst] }) {
  if (write_off) return write_off.is_final ? ["warn", "written off"] : ["bad", "declared lost"];
  if (stopped) return ["idle", "stopped"];
  if (Object.keys(absences).length > 0) return ["bad", "absent"];
  if (worst) return [TONES[worst.severity], worst.kind.toLowerCase().replaceAll("_", " ")];
  if (drains.some((drain) => drain.info.state === "RUNNING")) return ["busy", "draining"];
  if (zone?.workers.length === 0) return ["idle", "no worker"];
  return zone?.closed ? ["idle", "closed"] : ["good", "healthy"];
}

/**
 * Every problem: those that stop a site, then the worst, and in each group the sink's first.
 * One that many sites share is said once.
 * @type {(sites: Reading[]) => Child}
 */
export function attention(sites) {
  const all = sites
    .flatMap((site) => site.problems.map((problem) => ({ site: site.name, ...problem })))
    .sort(
      (a, b) =>
        Number(STOPS_A_SITE.has(b.kind)) - Number(STOPS_A_SITE.has(a.kind)) ||
        a.severity.localeCompare(b.severity) ||
        Number(SINK.test(b.site)) - Number(SINK.test(a.site)),
    );
  const items = [...Map.groupBy(all, (problem) => problem.text)].map(([text, same]) =>
    html(
      "li",
      {
        class: TONES[same[0]?.severity ?? "FAILING"],
        "data-key": [same[0]?.site, same[0]?.kind].join(),
      },
      same.slice(0, MAX_SITES_NAMED).map((it) => siteLink(it.site)),
      same.length > MAX_SITES_NAMED && `and ${count(same.length - MAX_SITES_NAMED)} more: `,
      prose(text),
    ),
  );
  return items.length > 0 && panel("attention", "Needs attention", "", html("ul", {}, items));
}

/**
 * Why no job can go over it, or nothing if one can.
 * @type {(link: Link, sites: Reading[]) => string}
 */
export function linkState({ zone, written_off, silent, emptied, closed }, sites) {
  // A zone sets that flag at either stage of a write-off.
  const isFinal = sites.some((site) => site.name === zone && site.write_off?.is_final);
  if (written_off) return isFinal ? "written off" : "declared lost";
  if (silent) return emptied ? "stopped" : "silent";
  return closed ? "closed" : "";
}

/** @type {(site: Reading) => ReplicaInfo | undefined} */
export const leaderOf = (site) => site.replicas.find((it) => role(it) === "leader")?.info;

/** @type {(replica: Replica) => string} */
export const role = ({ info, distrusted }) =>
  info?.role.toLowerCase() ?? (distrusted ? "unknown" : "down");

/** @type {(replica: Replica) => boolean} */
export const serves = (replica) => ["leader", "follower"].includes(role(replica));

/** @type {(replica: Replica) => Element} */
export function dot(replica) {
  const title = `Replica ${String(replica.number)}: ${role(replica)}`;
  return html("span", { class: `dot ${role(replica)}`, role: "img", title });
}
