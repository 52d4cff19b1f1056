// The servers, the partitions, and their health.

import { bytes, compact, counted, find, fixed, html, sum } from "./dom.js";

export const serverState = (server) => (!server.up ? "bad" : server.ready ? "good" : "poor");

function partitionState({ replicas, serving, leader }) {
  if (serving.length === 0) return "bad";
  return leader !== null && replicas.every((server) => serving.includes(server)) ? "good" : "poor";
}

export function showHealth(state, text) {
  find("#health").className = `pill ${state}`;
  find("#health").textContent = text;
}

export function showCluster({ servers, partitions, warnings }, rates, aliases) {
  const states = partitions.map(partitionState);
  const lost = states.filter((state) => state === "bad").length;
  const down = servers.filter((server) => !server.up).length;
  if (lost) showHealth("bad", `${counted(lost, "partition")} unavailable`);
  else if (down) showHealth("poor", `${counted(down, "server")} down`);
  else if ([...states, ...servers.map(serverState)].includes("poor")) showHealth("poor", "Degraded");
  else showHealth("good", "Healthy");

  find("#warnings").replaceChildren(...warnings.map((warning) => html("li", {}, warning)));
  find("#servers-summary").textContent = `${servers.length - down} of ${servers.length} up`;
  // Unhealthy servers come first, so that they are easy to find among hundreds.
  const isWell = (server) => serverState(server) === "good";
  const rows = servers.toSorted((a, b) => isWell(a) - isWell(b)).map((server) => row(server, rates.get(server.id)));
  find("#servers tbody").replaceChildren(...rows);
  const collections = [...Map.groupBy(partitions, (partition) => partition.collection)];
  find("#collections").replaceChildren(...collections.flatMap((one) => collection(one, servers, aliases)));
}

function row(server, rate) {
  const state = serverState(server);
  const cells = [
    html("span", { class: `state ${state}` }, `${server.id}${{ good: "", poor: " not ready", bad: " down" }[state]}`),
    html("span", { class: "quiet" }, `${server.url.split("://")[1]} ${server.zone}`),
    server.up ? compact(server.stored_vectors) : "–",
    fixed(rate?.expansions),
    fixed(rate?.reads),
    fixed(rate?.cpu_seconds, 2),
    server.rss_bytes ? `${bytes(server.rss_bytes)} of ${bytes(server.memory_budget_bytes)}` : "–",
  ];
  return html("tr", {}, ...cells.map((cell) => html("td", {}, cell)));
}

/** The mean of what the servers have measured, or NaN. */
export function measuredRecall(servers, collection) {
  const recalls = servers.map((server) => server.measured_recall[collection]).filter(Number.isFinite);
  return sum(recalls) / recalls.length;
}

function collection([name, partitions], servers, aliases) {
  const vectors = counted(sum(partitions.map((partition) => partition.count)), "vector");
  const about = partitions.every((partition) => partition.count_is_current) ? "" : "perhaps ";
  const size = `${about}${vectors} in ${counted(partitions.length, "partition")}`;
  const recall = measuredRecall(servers, name);
  const notes = [size, `recall ${Number.isFinite(recall) ? fixed(recall, 3) : "not yet measured"}`];
  const own = aliases.filter((one) => one.collection === name).map((one) => one.alias);
  if (own.length) notes.push(`${own.length > 1 ? "aliases" : "alias"} ${own.join(", ")}`);
  return [
    html("h3", {}, name, html("span", { class: "quiet" }, notes.join(" · "))),
    html("div", { class: "partitions" }, ...partitions.map(chip)),
  ];
}

function chip(partition) {
  const { id, count, replicas, read_replicas, serving, leader, lag, linking_backlog, tombstones } = partition;
  const holder = (server) => {
    const label = `${read_replicas.includes(server) ? "+" : ""}${server}`;
    if (!serving.includes(server)) return html("s", {}, label);
    return server === leader ? html("b", { class: "leader" }, label) : html("span", {}, label);
  };
  const title = `lag ${fixed(lag)}, ${fixed(linking_backlog)} to be linked, ${counted(tombstones, "tombstone")}`;
  return html("div", { class: `partition ${partitionState(partition)}`, title },
    html("div", {}, html("b", {}, `#${id}`), html("span", { class: "quiet" }, compact(count))),
    html("div", {}, ...[...replicas, ...read_replicas].map(holder)));
}
