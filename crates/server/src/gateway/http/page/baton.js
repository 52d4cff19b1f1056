// The servers in a ring, and the path that one search took among them, slowed down to be seen.

import { serverState } from "./cluster.js";
import { counted, find, svg } from "./dom.js";

const RADIUS = 172;
const CENTRE = { x: 0, y: 0 };
/** With more servers than this, a number does not fit in a circle. */
const MOST_LABELLED = 40;
const LEG_MS = 650;

let servers = [];
let holders = [];

function place(id, radius = RADIUS) {
  const angle = (2 * Math.PI * servers.findIndex((server) => server.id === id)) / servers.length;
  return { x: radius * Math.sin(angle), y: -radius * Math.cos(angle) };
}

export function showRing(current = servers) {
  servers = current;
  const room = Math.min(19, (0.85 * Math.PI * RADIUS) / servers.length);
  const isCrowded = servers.length > MOST_LABELLED;
  const node = (server) => {
    const state = serverState(server);
    const holds = holders.includes(server.id);
    const standsOut = holds || state !== "good";
    const { x, y } = place(server.id);
    const label = svg("text", place(server.id, isCrowded ? RADIUS + 24 : RADIUS), server.id);
    return svg("g", { class: `server ${state} ${holds ? "holder" : ""}` },
      svg("title", {}, `server ${server.id}, ${server.url}`),
      svg("circle", { cx: x, cy: y, r: standsOut ? Math.max(room, 6) : room }),
      standsOut || !isCrowded ? label : "");
  };
  find("#ring").replaceChildren(...servers.map(node));
}

export function showNoSearch(reason) {
  begin([], [], reason, "");
}

export async function showSearch({ id, trace, hits, partial }) {
  const stops = [CENTRE, ...trace.servers.map((server) => place(server)), CENTRE];
  const legs = stops.slice(1).map((stop, index) => leg(stops[index], stop));
  const route = trace.servers.map((server) => `server ${server}`).join(" → ");
  const work = [
    counted(trace.handoffs, "hand-off"),
    counted(trace.steps, "step"),
    counted(trace.scanned, "scanned code"),
    counted(trace.reads, "disk read"),
    counted(hits.length, "hit") + (partial ? " (partial)" : ""),
  ];
  begin(trace.servers, legs, route, `A real search near id ${id}: ${work.join(", ")}`);
  for (const path of legs) await run(path);
}

function begin(newHolders, legs, route, work) {
  holders = newHolders;
  showRing();
  find("#legs").replaceChildren(...legs);
  find("#route").textContent = route;
  find("#work").textContent = work;
}

/** Every leg bends to one side of its direction, so that the way back does not hide the way out. */
function leg(from, to) {
  const isHandoff = from !== CENTRE && to !== CENTRE;
  const [outward, aside] = isHandoff ? [0.22, 0.05] : [0.5, 0.16];
  const x = outward * (from.x + to.x) + aside * (to.y - from.y);
  const y = outward * (from.y + to.y) - aside * (to.x - from.x);
  const d = `M${from.x},${from.y} Q${x},${y} ${to.x},${to.y}`;
  return svg("path", { class: `leg ahead ${isHandoff ? "handoff" : ""}`, d });
}

async function run(path) {
  const runner = find("#runner");
  if (!matchMedia("(prefers-reduced-motion)").matches) {
    runner.style.offsetPath = `path("${path.getAttribute("d")}")`;
    const frames = { offsetDistance: ["0%", "100%"], visibility: ["visible", "visible"] };
    await runner.animate(frames, { duration: LEG_MS, easing: "ease-in-out" }).finished;
  }
  path.classList.remove("ahead");
}
