// What the page loads and how often, and which part shows it.
import { timeOfDay } from "../plot/format.js";
import { CapDialog } from "./cap.js";
import { Chart } from "./chart.js";
import { Detail } from "./detail.js";
import { byId, setText } from "./dom.js";
import { Feed } from "./feed.js";
import { NodeMap } from "./map.js";
import { showStatus } from "./status.js";
import { showHistory, showJobs } from "./tables.js";

/** The map is refreshed less often on a large machine, so that one page reads at most this many nodes a second. */
const NODES_A_SECOND = 20000;

const HISTORY_ROWS = 50;

/**
 * @param {import("./api.js").Client} client
 * @param {boolean} mayChange
 * @param {(error: unknown) => void} onError
 */
export function startDashboard(client, mayChange, onError) {
  byId("dashboard").hidden = false;
  /** @type {import("./types").Status | undefined} */
  let status;
  /** @type {import("./types").Job[]} */
  let jobs = [];

  /** @param {string} name @param {"node" | "job" | "enclave"} [kind] */
  const select = (name, kind) => {
    detail.choose(name, kind);
    detailFeed.refresh();
  };
  const chart = new Chart();
  const map = new NodeMap(select);
  const detail = new Detail(client, map, () => jobs, select);
  const capDialog = mayChange ? new CapDialog(client, () => feeds.forEach((feed) => feed.refresh())) : undefined;
  const listJobs = () => showJobs(jobs, (id) => {
    select(id, "job");
    byId("detail-title").scrollIntoView({ block: "nearest" });
  });
  byId("all-jobs").onchange = listJobs;

  const statusFeed = new Feed("status", 1000, async () => {
    const first = !status;
    status = /** @type {import("./types").Status} */ (await client.call("/v1/status"));
    showStatus(status);
    capDialog?.offer(status);
    mapFeed.everyMs = 1000 * Math.max(2, status.nodes / NODES_A_SECOND);
    if (first) feeds.slice(1).forEach((feed) => feed.refresh());
    return status.time;
  }, onError);
  const mapFeed = new Feed("map", 2000, async () => {
    /** @type {import("./types").Readings} */
    const readings = await client.call("/v1/readings");
    map.setRange(readings.min_w, readings.max_w);
    map.show(readings.enclaves);
    return readings.time;
  }, onError);
  const detailFeed = new Feed("details", 2000, () => detail.load(), onError);
  const feeds = [
    statusFeed,
    mapFeed,
    detailFeed,
    new Feed("plot", 1000, async () => chart.add(await client.call(`/v1/series?since_ms=${chart.newestMs}`)), onError),
    new Feed("jobs", 2000, async () => {
      jobs = /** @type {{jobs: import("./types").Job[]}} */ (await client.call("/v1/jobs")).jobs;
      listJobs();
    }, onError),
    new Feed("history", 2000, async () => {
      showHistory(await client.call(`/v1/history?limit=${HISTORY_ROWS}`), status?.pending ?? [], HISTORY_ROWS);
    }, onError),
  ];
  statusFeed.refresh();
  setInterval(() => (status || statusFeed.stale) && showFreshness(statusFeed, feeds), 250);
}

/** @param {Feed} statusFeed @param {Feed[]} feeds */
function showFreshness(statusFeed, feeds) {
  const stale = feeds.filter((feed) => feed.stale);
  byId("dashboard").classList.toggle("stale", statusFeed.stale);
  document.title = stale.length ? "Stale · wattlease" : "wattlease";
  if (!stale.length) {
    setText(byId("freshness"), "Live", "good");
    return setText(byId("stale"), "");
  }
  const since = Math.min(...stale.map((feed) => feed.freshAt));
  const what = statusFeed.stale ? "This page has" : `These parts (${stale.map((feed) => feed.name).join(", ")}) have`;
  const why = stale.find((feed) => feed.problem)?.problem ?? "";
  setText(byId("freshness"), `Stale for ${Math.round((Date.now() - since) / 1000)} s`, "bad");
  setText(byId("stale"), `${what} had no new data since ${timeOfDay(new Date(since))}. ${why} Still trying.`);
}
