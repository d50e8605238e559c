// A job's lineage. The verdict covers the whole chain; the timeline shows one page of it.
import { html, svg } from "./dom.js";
import { badge, count, duration, panel, prose, route, table, time } from "./parts.js";

const PAGE = 50;
const LANE_HEIGHT = 24;
const CHART_WIDTH = 1300;
const MARGIN = 90;
// A phone shows only the chart's left end, so a short route must fit there.
const WIDEST_STEP = 50;

const TONES = {
  CREATE: "good",
  ADMIT: "good",
  SEAL: "busy",
  ABORT: "bad",
  RETURN: "warn",
  REASSIGN: "warn",
  RETIRE: "idle",
  TAKEOVER: "warn",
};

/**
 * The page ends at the record numbered `until`, or else at the newest.
 * @type {(lineage: Lineage, until: number) => Child}
 */
export function lineagePage(lineage, until) {
  const { job, kind, labels, records } = lineage;
  const end = Number.isInteger(until)
    ? Math.min(records.length, Math.max(PAGE, until + 1))
    : records.length;
  const start = Math.max(0, end - PAGE);
  const page = records.slice(start, end);
  // Only a whole chain shows the job's present version, and whether it is paused.
  const chain = lineage.status === "VERIFIED" ? records.filter((record) => !record.mark) : [];
  const version = chain.map(versionSetBy).findLast(Boolean);
  return [
    html(
      "h1",
      {},
      html("bdi", {}, job),
      html(
        "small",
        {},
        [kind, version && `version ${version}`, labels].filter(Boolean).join(" · "),
      ),
    ),
    lineage.stranded_by ? stranded(lineage.stranded_by) : paused(chain),
    lineage.trouble && html("p", { class: "verdict warn trouble" }, prose(lineage.trouble)),
    verdict(lineage),
    page.length > 0 && [
      panel("route", "Route", pager(job, start, end, records), lanes(page.filter(isTrue))),
      panel(
        "timeline",
        "Timeline",
        "newest first; times are UTC, by each zone's clock",
        timeline(page, records[start - 1]),
      ),
    ],
  ];
}

/** @type {(record: Entry) => boolean} */
const isTrue = ({ mark }) => mark !== "false branch";

/** @type {(lostZone: string) => Element} */
const stranded = (lostZone) =>
  html(
    "p",
    { class: "verdict bad stranded" },
    html("strong", {}, "Stranded"),
    `This job never pays again, because ${lostZone} is written off.`,
  );

/**
 * What a Reassign sets, which it states as a label.
 * @type {(record: Entry, key: string) => string}
 */
const setBy = ({ type, labels }, key) =>
  type === "REASSIGN" && labels.startsWith(`${key}=`) ? labels.slice(key.length + 1) : "";

/** @type {(record: Entry) => string} */
const versionSetBy = (record) => setBy(record, "version") || setBy(record, "first_version");

/** @type {(chain: Entry[]) => Child} */
function paused(chain) {
  const last = chain.findLast((record) => setBy(record, "paused"));
  if (!last || setBy(last, "paused") !== "true" || chain.at(-1)?.type === "RETIRE") return false;
  return html(
    "p",
    { class: "verdict warn paused" },
    html("strong", {}, "Paused"),
    `This job pays nothing until it is resumed. ${last.requested_by} paused it at ${time(last.time_ms)}UTC.`,
  );
}

/** @type {(lineage: Lineage) => Element} */
function verdict({ status, problem, stranded_by, place, caveats, checked_ms, records }) {
  const taken = records.filter((record) => !record.mark);
  const hops = taken.filter((record) => record.type === "ADMIT").length;
  const whole = `One certified chain leads from the Create to the sink's head. Records: ${count(taken.length)}. Hops: ${count(hops)}.`;
  const [tone, word] = {
    VERIFIED: [stranded_by ? "idle" : caveats.length > 0 ? "warn" : "good", "Verified"],
    INCOMPLETE: ["warn", "Incomplete"],
    BROKEN: ["bad", "Broken"],
    UNKNOWN_JOB: ["idle", "Not found"],
  }[status];
  return html(
    "p",
    { class: ["verdict", tone].join(" ") },
    html("strong", {}, word),
    status === "VERIFIED" ? whole : prose(problem),
    place && !stranded_by && html("span", { class: "place" }, `By the sink's head it is ${place}.`),
    caveats.map((caveat) => html("span", { class: "place" }, prose(caveat))),
    html(
      "small",
      {},
      `Checked at ${time(checked_ms)}UTC. `,
      html("button", { id: "check-again", type: "button" }, "Check again"),
    ),
  );
}

/** @type {(job: string, start: number, end: number, records: Entry[]) => Child} */
function pager(job, start, end, records) {
  const total = records.length;
  /** @type {(index: number) => string} */
  const position = (index) => count(records[index]?.position ?? 0);
  /** @type {(text: string, until: number, useful: boolean) => Element} */
  const jump = (text, until, useful) =>
    html("a", useful ? { href: route({ job, until: String(until) }) } : {}, text);
  return html(
    "nav",
    {},
    `records ${position(start)} to ${position(end - 1)}`,
    jump("First", 0, start > 0),
    jump("Earlier", start - 1, start > 0),
    total > PAGE &&
      html("input", {
        type: "range",
        min: PAGE - 1,
        max: total - 1,
        value: end - 1,
        "aria-label": "Record",
      }),
    jump("Later", end - 1 + PAGE, end < total),
    jump("Newest", total - 1, end < total),
  );
}

/** @type {(record: Entry) => string} */
function event(record) {
  const { type, peer } = record;
  const pauses = setBy(record, "paused");
  const version = versionSetBy(record);
  if (pauses) return pauses === "true" ? "pause" : "resume";
  if (version) return `${setBy(record, "version") ? "upgrade to" : "start at"} version ${version}`;
  const relation = type === "SEAL" ? "to" : type === "TAKEOVER" ? "after" : "from";
  return type.toLowerCase() + (peer && ` ${relation} ${peer}`);
}

/** @type {(page: Entry[]) => Element} */
function lanes(page) {
  const zones = [...new Set(page.map((record) => record.zone))].sort();
  /** @type {(zone: string) => number} */
  const y = (zone) => LANE_HEIGHT * (zones.indexOf(zone) + 0.5);
  const step = Math.min(WIDEST_STEP, (CHART_WIDTH - MARGIN) / page.length);
  /** @type {(i: number) => number} */
  const x = (i) => MARGIN + step * (i + 0.5);
  return svg(
    "svg",
    { viewBox: [0, 0, CHART_WIDTH, LANE_HEIGHT * zones.length].join(" "), class: "lanes" },
    zones.map((zone) => [
      svg("text", { x: 0, y: y(zone) }, zone),
      svg("line", { x1: MARGIN, x2: CHART_WIDTH, y1: y(zone), y2: y(zone) }),
    ]),
    svg("polyline", { points: page.map((record, i) => [x(i), y(record.zone)].join()).join(" ") }),
    page.map((record, i) =>
      svg(
        "circle",
        { cx: x(i), cy: y(record.zone), r: 5, class: TONES[record.type] },
        svg("title", {}, `${count(record.position)}: ${event(record)}`),
      ),
    ),
  );
}

/** @type {(page: Entry[], before: Entry | undefined) => Element} */
function timeline(page, before) {
  const rows = page.map((record, i) => {
    const gap = record.time_ms - (page[i - 1] ?? before ?? record).time_ms;
    return [
      count(record.position),
      time(record.time_ms),
      gap > 0 && `+${duration(gap)}`,
      record.zone,
      record.mark
        ? badge(isTrue(record) ? "warn" : "bad", `${event(record)} (${record.mark})`)
        : badge(TONES[record.type], event(record)),
      count(record.epoch),
      record.requested_by,
      html("bdi", {}, record.reason),
      html("code", {}, record.hash),
      count(record.signatures),
    ];
  });
  return table(
    [">#", "Time", ">After", "Zone", "Record", ">Epoch", "Asked by", "Reason", "Hash", ">Signers"],
    rows.reverse(),
  );
}
