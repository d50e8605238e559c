// What is wrong with a site, if anything.
import { html } from "./dom.js";
import { count } from "./parts.js";

export const HANDOFF_PROMISE_MS = 500;

/**
 * The worst thing that is true of it.
 * @type {(site: Reading) => [tone: string, text: string]}
 */
export function condition({ zone, sink, replicas, problem }) {
  if (problem) return ["bad", "no answer"];
  if (Number(sink?.forks_refused)) return ["bad", "forks refused"];
  if (zone?.alarms.length) return ["bad", "alarm"];
  if (zone && Number(zone.disputed)) return ["bad", `${count(zone.disputed)} disputed`];
  if (zone?.sink_reachable === false) return ["bad", "no sink"];
  if (zone?.workers.length === 0 && Number(zone.held)) return ["bad", "no worker"];
  if (!replicas.every(serves)) return ["warn", "degraded"];
  if (zone && Number(zone.failed)) return ["warn", `${count(zone.failed)} failed`];
  if (zone?.drains.some((drain) => drain.state === "RUNNING")) return ["busy", "draining"];
  return zone?.closed ? ["idle", "closed"] : ["good", "healthy"];
}

/** @type {(replica: Replica) => string} */
export const role = (replica) => replica.info?.role.toLowerCase() ?? "down";

/** @type {(replica: Replica) => boolean} */
export const serves = (replica) => ["leader", "follower"].includes(role(replica));

/** @type {(replica: Replica) => Element} */
export function dot(replica) {
  const title = `Replica ${String(replica.number)}: ${role(replica)}`;
  return html("span", { class: `dot ${role(replica)}`, role: "img", title });
}
