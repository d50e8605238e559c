// One zone, the sink, or a shard of it.
import { html } from "./dom.js";
import { attention, condition, dot, leaderOf, linkState, role } from "./health.js";
import { percentile } from "./histogram.js";
import {
  badge,
  bytes,
  count,
  duration,
  empty,
  facts,
  jobLink,
  panel,
  prose,
  siteLink,
  table,
} from "./parts.js";
import { shardPanels } from "./shard.js";
import { takeovers } from "./takeovers.js";
import { drains, transfers } from "./work.js";
import { writeOffs } from "./writeoffs.js";

/** @type {(now: Moment, name: string) => Child} */
export function sitePage(now, name) {
  const site = now.sites.find((it) => it.name === name);
  if (!site) return empty(`The federation file has no site named ${name}.`);
  const heading = html("h1", {}, name, badge(...condition(site)));
  if (site.write_off) return [heading, writeOffs([site])];
  if (site.stopped) return [heading, stopped(name)];
  return [
    heading,
    takeovers([site], now.sites),
    attention([site]),
    panel("replicas", "Replicas", "", replicas(site)),
    site.sink && shardPanels(site.sink, now.lateness.get(name)),
    site.zone && [
      panel("jobs", "Jobs", "", jobs(site.zone)),
      panel("standbys", "Standby copies", "", standbys(site.zone)),
      panel(
        "links",
        "Links",
        "from this zone; p99 is of all that its leader has moved",
        links(site.zone.links, leaderOf(site)?.carriers ?? [], now.sites),
      ),
      panel("policy", "Policy", `version ${site.zone.policy?.version ?? "0"}`, policy(site.zone)),
      panel("workers", "Workers", "", workers(site.zone)),
    ],
    (site.zone ?? site.drains[0]) && drains([site], now.sites),
    site.zone && transfers([site], now.sites),
  ];
}

/** @type {(zone: string) => Element} */
const stopped = (zone) =>
  html(
    "p",
    { class: "verdict idle" },
    `${zone} was emptied and is now down. No job waits for it. `,
    prose(`To use it again, start it and run \`custody drain reopen ${zone}\`.`),
  );

/** @type {(site: Reading) => Element} */
function replicas(site) {
  const suspended = leaderOf(site)?.suspended ?? [];
  return table(
    ["Replica", "Role", ">Term", ">Applied", ">Data"],
    site.replicas.map((replica) => [
      [dot(replica), String(replica.number), html("small", {}, replica.address)],
      [
        role(replica),
        suspended.includes(replica.number) && ", suspended",
        html("small", {}, replica.info?.waiting_for ?? replica.error),
      ],
      replica.info && count(replica.info.term),
      replica.info && count(replica.info.applied_index),
      replica.info && [
        bytes(replica.info.data_bytes),
        html("small", {}, `${bytes(replica.info.disk_free_bytes)} free`),
      ],
    ]),
  );
}

/** @type {(zone: ZoneInfo) => Element} */
function jobs(zone) {
  return facts({
    Held: count(zone.held),
    Started: count(zone.running),
    Protected: count(zone.protection?.protected_jobs ?? 0),
    Unsettled: count(zone.unsettled),
    "Out of place": count(zone.out_of_place),
    Failed: count(zone.failed),
    Disputed: count(zone.disputed),
    Stranded: count(zone.stranded),
  });
}

/** @type {(zone: ZoneInfo) => Child} */
function standbys({ protection }) {
  if (!protection?.standbys.length) return empty("It names no standby, so no job is protected.");
  return table(
    ["Copy in", ">Jobs"],
    [
      ...protection.standbys.map((it) => [
        [
          siteLink(it.zone),
          " ",
          it.problem && badge("bad", it.problem),
          it.shortfall && badge("warn", it.shortfall),
        ],
        count(it.copies),
      ]),
      ["None yet", count(protection.waiting_jobs)],
      ["None, since the rules forbid every standby", count(protection.forbidden_jobs)],
    ],
  );
}

/** @type {(zone: ZoneInfo) => Element} */
function policy({ policy }) {
  const rules = Object.entries({ enter: policy?.enter, leave: policy?.leave, stay: policy?.stay });
  return table(
    ["To", "A job must satisfy"],
    rules.map(([name, rule]) => [name, rule ? html("code", {}, rule) : "no rule"]),
  );
}

/** @type {(all: Link[], carriers: Carrier[], sites: Reading[]) => Element} */
function links(all, carriers, sites) {
  /** @type {(state: string) => Child} */
  const shown = (state) => state && badge(state === "silent" ? "bad" : "idle", state);
  /** @type {(site: string) => Child[]} */
  const carrierTo = (site) => carried(carriers.find((it) => it.site === site));
  const toSink = carriers.filter((it) => !all.some((link) => link.zone === it.site));
  return table(
    [
      "To",
      ">Round trip",
      "Carrier",
      ">Loss",
      ">p99 handoff",
      ">Waiting",
      ">Unsettled",
      ">Admitted",
      ">Returned",
    ],
    [
      ...toSink.map((it) => [
        siteLink(it.site),
        it.why_grpc ? "–" : duration(it.round_trip_ms),
        ...carried(it),
        "",
        "",
        "",
        "",
        "",
      ]),
      ...all.map((link) => [
        [siteLink(link.zone), " ", shown(linkState(link, sites))],
        link.silent ? "–" : duration(link.round_trip_ms),
        ...carrierTo(link.zone),
        percentile(link.handoff, 0.99),
        ...[link.waiting, link.unsettled, link.admitted, link.returned].map(count),
      ]),
    ],
  );
}

/** @type {(carrier: Carrier | undefined) => [name: Child, loss: Child]} */
function carried(carrier) {
  if (!carrier) return ["–", "–"];
  return carrier.why_grpc
    ? [["gRPC", html("small", {}, carrier.why_grpc)], "–"]
    : ["QUIC", `${(100 * carrier.loss).toFixed(1)}%`];
}

/** @type {(zone: ZoneInfo) => Element} */
function workers({ workers }) {
  return table(
    ["Worker", "Kinds", ">Started", ">Room used", ">Overdue"],
    workers.map((it) => [
      it.id,
      [
        it.kinds.join(", "),
        it.refused_kinds.map((kind) => [" ", badge("bad", `${kind}: code refused`)]),
        it.avoided_kinds.map((kind) => [" ", badge("bad", `${kind}: every step fails`)]),
      ],
      count(it.running),
      Number(it.room_bytes) ? `${bytes(it.used_bytes)} of ${bytes(it.room_bytes)}` : "no limit",
      Number(it.overdue_ms)
        ? [duration(it.overdue_ms), it.overdue_job && html("small", {}, jobLink(it.overdue_job))]
        : "–",
    ]),
  );
}
