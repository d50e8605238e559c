// Zones on a ring, with a chord for each flow of jobs between two of them.
import { svg } from "./dom.js";
import { condition } from "./health.js";
import { count, route } from "./parts.js";

const RADIUS = 190;
export const MAX_FLOWS = 100;

/** @typedef {{x: number, y: number}} Point */

/** @type {(zones: Reading[], flows: Flow[]) => Element} */
export function flowMap(zones, flows) {
  /** @type {(name: string) => Point} */
  const place = (name) => {
    const angle = (2 * Math.PI * zones.findIndex((zone) => zone.name === name)) / zones.length;
    return { x: RADIUS * Math.sin(angle), y: -RADIUS * Math.cos(angle) };
  };
  const fastest = Math.max(1, ...flows.map((flow) => flow.perMinute));
  const fullest = Math.max(1, ...zones.map((site) => Number(site.zone?.held ?? 0)));
  const largest = Math.min(20, (0.85 * Math.PI * RADIUS) / zones.length);
  const known = flows.filter((flow) => zones.some((zone) => zone.name === flow.to));
  const busiest = known.filter((flow) => !flow.silent).sort((a, b) => b.perMinute - a.perMinute);
  const drawn = [busiest, known.filter((flow) => flow.silent)]
    .flatMap((some) => some.slice(0, MAX_FLOWS))
    // A steady order lets each chord keep its element, and so its animation.
    .sort((a, b) => `${a.from} ${a.to}`.localeCompare(`${b.from} ${b.to}`));
  return svg(
    "svg",
    { viewBox: "-280 -245 560 490", class: "map" },
    svg("circle", { r: RADIUS, class: "ring" }),
    svg(
      "g",
      {},
      drawn.map((flow) => chord(flow, place(flow.from), place(flow.to), flow.perMinute / fastest)),
    ),
    zones.map((site) => {
      const share = Number(site.zone?.held ?? 0) / fullest;
      return node(site, place(site.name), largest * (0.35 + 0.65 * Math.sqrt(share)));
    }),
  );
}

/** @type {(flow: Flow, from: Point, to: Point, share: number) => Element} */
function chord(flow, from, to, share) {
  // Bent towards the middle, and to its own right so that the two directions do not overlap.
  const x = (from.x + to.x) * 0.2 - (to.y - from.y) * 0.08;
  const y = (from.y + to.y) * 0.2 + (to.x - from.x) * 0.08;
  const d = ["M", from.x, from.y, "Q", x, y, to.x, to.y].join(" ");
  const width = 1 + 5 * share;
  const label = flow.silent ? "silent" : `${count(flow.perMinute)} a minute`;
  return svg(
    "g",
    {
      class: flow.silent ? "flow silent" : "flow",
    },
    svg("title", {}, `${flow.from} → ${flow.to}: ${label}`),
    svg("path", { d, class: "lane", "stroke-width": (1.6 * width).toFixed(1) }),
    svg("path", {
      d,
      class: "jobs",
      "stroke-opacity": (0.4 + 0.6 * Math.sqrt(share)).toFixed(2),
      "stroke-width": width.toFixed(1),
    }),
  );
}

/** @type {(site: Reading, at: Point, size: number) => Element} */
function node(site, { x, y }, size) {
  const [tone, text] = condition(site);
  const out = 1 + (size + 18) / RADIUS;
  const anchor = Math.abs(x) < 0.9 * RADIUS ? "middle" : x > 0 ? "start" : "end";
  return svg(
    "a",
    { href: route({ site: site.name }), class: `node ${tone}`, "data-key": site.name },
    svg("title", {}, `${site.name}: ${text}`),
    svg("circle", { cx: x, cy: y, r: size.toFixed(1) }),
    svg(
      "text",
      { x: x * (anchor === "middle" ? out : out - 0.05), y: y * out, "text-anchor": anchor },
      site.name,
    ),
  );
}
