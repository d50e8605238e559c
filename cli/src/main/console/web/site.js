// One zone, the sink, or a shard of it.
import { html } from "./dom.js";
import { condition, dot, role } from "./health.js";
import { badge, count, duration, empty, panel, siteLink, table } from "./parts.js";
import { drains, transfers } from "./work.js";

/** @type {(now: Moment, name: string) => Child} */
export function sitePage(now, name) {
  const site = now.sites.find((it) => it.name === name);
  if (!site) return empty(`The federation file has no site named ${name}.`);
  const alarms = site.zone?.alarms.map((alarm) => `${alarm.zone}: ${alarm.description}`) ?? [];
  return [
    html("h1", {}, name, badge(...condition(site))),
    [site.problem, ...alarms].map(
      (problem) => problem && html("p", { class: "verdict bad" }, problem),
    ),
    panel("replicas", "Replicas", "", replicas(site.replicas)),
    site.sink && panel("ledger", "Ledger", "", ledger(site.sink)),
    site.zone && [
      panel("policy", "Policy", `version ${site.zone.policy?.version ?? "0"}`, policy(site.zone)),
      panel("links", "Links", "from this zone", links(site.zone.links)),
      panel("workers", "Workers", "", workers(site.zone)),
      drains([site]),
      transfers([site]),
    ],
  ];
}

/** @type {(all: Replica[]) => Element} */
function replicas(all) {
  return table(
    ["Replica", "Address", "Role", ">Term", ">Applied"],
    all.map((replica) => [
      [dot(replica), String(replica.number)],
      replica.address,
      [role(replica), html("small", {}, replica.info?.waiting_for ?? replica.problem)],
      replica.info && count(replica.info.term),
      replica.info && count(replica.info.applied_index),
    ]),
  );
}

/** @type {(sink: NonNullable<Reading["sink"]>) => Element} */
function ledger({ jobs, payments, stale_rejected, forks_refused }) {
  return table(
    [">Jobs", ">Payments", ">Stale writes rejected", ">Forks refused"],
    [[jobs, payments, stale_rejected, forks_refused].map(count)],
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

/** @type {(all: Link[]) => Element} */
function links(all) {
  return table(
    ["To", ">Round trip", ">Unsettled", ">Admitted", ">Returned"],
    all.map((link) => [
      siteLink(link.zone),
      link.silent ? badge("bad", "silent") : duration(link.round_trip_ms),
      ...[link.unsettled, link.admitted, link.returned].map(count),
    ]),
  );
}

/** @type {(zone: ZoneInfo) => Element} */
function workers({ workers }) {
  return table(
    ["Worker", "Kinds", ">Running"],
    workers.map((it) => [it.id, it.kinds.join(", "), count(it.running)]),
  );
}
