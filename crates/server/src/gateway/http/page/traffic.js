// The figures at the top. Servers report only counters, so each is a difference between two polls.

import { measuredRecall } from "./cluster.js";
import { find, fixed, html, sum, svg } from "./dom.js";

const COUNTERS = [
  "searches", "incomplete_searches", "saved_writes", "handoffs", "expansions", "reads", "cache_hits", "cpu_seconds",
];
const POLLS_SHOWN = 60;

let previous = { at: 0, servers: new Map() };
const history = [];

/** What each server did in a second. One that missed either poll, or has restarted, is left out. */
export function measure(servers) {
  const at = performance.now();
  const seconds = (at - previous.at) / 1000;
  const answered = servers.filter((server) => server.cpu_seconds > 0);
  const rates = new Map();
  for (const server of answered) {
    const before = previous.servers.get(server.id);
    if (!before || COUNTERS.some((name) => server[name] < before[name])) continue;
    const rate = Object.fromEntries(COUNTERS.map((name) => [name, (server[name] - before[name]) / seconds]));
    rate.latencies = server.latency_counts.map((count, bucket) => count - before.latency_counts[bucket]);
    rates.set(server.id, rate);
  }
  previous = { at, servers: new Map(answered.map((server) => [server.id, server])) };
  return rates;
}

/** The latency in ms at the quantile `share`, interpolated linearly within its bucket. */
export function percentile(counts, share) {
  const bound = (bucket) => (bucket < 0 ? 0 : 0.125 * Math.SQRT2 ** bucket);
  let left = share * sum(counts);
  for (const [bucket, count] of counts.entries()) {
    if (count > 0 && left <= count) return bound(bucket - 1) + ((bound(bucket) - bound(bucket - 1)) * left) / count;
    left -= count;
  }
  return NaN;
}

export function showTraffic(rates, servers, collection) {
  const all = [...rates.values()];
  const total = (name) => (all.length ? sum(all.map((rate) => rate[name])) : NaN);
  const latencies = (all[0]?.latencies ?? []).map((_, bucket) => sum(all.map((rate) => rate.latencies[bucket])));
  const recall = measuredRecall(servers, collection);
  const each = (name) => total(name) / total("searches");
  const cached = total("cache_hits") / (total("cache_hits") + total("reads"));

  const tiles = [
    ["Searches a second", total("searches"), 0, `${fixed(100 * each("incomplete_searches"), 2)}% partial or failed`],
    ["Writes a second", total("saved_writes"), 0, "saved on a majority"],
    ["Latency, p99 in ms", percentile(latencies, 0.99), 1, `median ${fixed(percentile(latencies, 0.5), 2)}, in servers`],
    ["Recall@10", recall, 3, Number.isFinite(recall) ? "of live searches, sampled" : "needs more searches"],
    ["Hand-offs a search", each("handoffs"), 2, "times the baton changed servers"],
    ["Disk reads a search", each("reads"), 1, `${fixed(100 * cached)}% from the cache`],
  ];
  history.push(tiles.map(([, value]) => value));
  if (history.length > POLLS_SHOWN) history.shift();

  const tile = ([title, value, digits, note], index) =>
    html("div", { class: "card" },
      html("h2", {}, title),
      html("b", {}, fixed(value, digits)),
      html("p", { class: "quiet" }, note),
      sparkline(history.map((values) => values[index]).filter(Number.isFinite)));
  find("#traffic").replaceChildren(...tiles.map(tile));
}

function sparkline(values) {
  const top = Math.max(...values) || 1;
  const last = values.length - 1;
  const points = values.map((value, index) => `${index},${1 - value / top}`).join(" ");
  return svg("svg", { viewBox: `0 0 ${Math.max(last, 1)} 1`, preserveAspectRatio: "none", "aria-hidden": true },
    svg("polygon", { points: `0,1 ${points} ${last},1` }),
    svg("polyline", { points }));
}
