// Three loops: one polls the cluster, one its aliases, and one traces searches. All pause while the tab is hidden.

import * as api from "./api.js";
import { showNoSearch, showRing, showSearch } from "./baton.js";
import { showCluster, showHealth } from "./cluster.js";
import { find, html } from "./dom.js";
import { measure, showTraffic } from "./traffic.js";

const POLL_MS = 1000;
/** A poll makes this server ask every other, so a large cluster is polled less often. */
const POLL_MS_PER_SERVER = 20;
const ALIASES_MS = 3000;
const TRACE_MS = 1500;

const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));
const choice = find("#collection");
let isPaused = false;
let aliases = [];

function askForKey() {
  find("main").hidden = true;
  find("#login").hidden = false;
  find("#refusal").textContent = api.hasKey() ? "The server does not know that key." : "";
  find("#key").focus();
  showHealth("", "Locked");
  return new Promise((resolve) => {
    find("#login").onsubmit = (event) => {
      event.preventDefault();
      api.setKey(find("#key").value);
      event.target.reset();
      resolve();
    };
  });
}

function offerCollections(partitions) {
  const names = [...new Set(partitions.map((partition) => partition.collection))];
  if (names.join() === [...choice.options].map((option) => option.value).join()) return;
  const chosen = choice.value;
  choice.replaceChildren(...names.map((name) => html("option", {}, name)));
  if (names.includes(chosen)) choice.value = chosen;
}

async function poll() {
  try {
    const cluster = await api.cluster();
    const rates = measure(cluster.servers);
    offerCollections(cluster.partitions);
    showCluster(cluster, rates, aliases);
    showTraffic(rates, cluster.servers, choice.value);
    showRing(cluster.servers);
    find("#login").hidden = true;
    find("main").hidden = false;
    find("main").classList.remove("stale");
    await sleep(POLL_MS_PER_SERVER * cluster.servers.length);
  } catch (error) {
    if (error instanceof api.NeedsKey) return askForKey().then(poll);
    find("main").classList.add("stale");
    showHealth("bad", `No answer from this server: ${error.message}`);
  }
}

/** This needs the metadata's majority, so it has a loop of its own, and the rest is shown without it. */
async function pollAliases() {
  if (!find("main").hidden) aliases = await api.aliases().catch(() => []);
}

async function trace() {
  if (isPaused || find("main").hidden) return;
  if (!choice.value) return showNoSearch("There is no collection yet. Make one with `trellis import`.");
  try {
    const search = await api.tracedSearch(choice.value);
    if (!isPaused) await showSearch(search);
  } catch (error) {
    showNoSearch(`No search to show: ${error.message}`);
  }
}

async function repeat(step, pauseMs) {
  for (;;) {
    if (!document.hidden) await step();
    await sleep(pauseMs);
  }
}

find("#pause").onclick = ({ target }) => {
  isPaused = !isPaused;
  target.textContent = isPaused ? "Resume" : "Pause";
};
repeat(poll, POLL_MS);
repeat(pollAliases, ALIASES_MS);
repeat(trace, TRACE_MS);
