import { HISTORY_MS, drawLineChart, drawSiteMap } from "./charts.js";

const REFRESH_INTERVAL_MS = 1000;
const OVERVIEW_INTERVAL_MS = 3000;
const MAX_HEALTHY_LAG_MS = 5000;
const MAX_HEALTHY_CHECKPOINT_AGE_MS = 10_000;

let history = [];

const getElement = (id) => document.getElementById(id);
const formatCount = (count) => (count === null ? "unknown" : Math.round(count).toLocaleString("en"));
const formatMegabits = (bitsPerSecond) => (bitsPerSecond / 1e6).toFixed(1);

function getLagMs(flow) {
  return flow.lag_ms === Number.MAX_SAFE_INTEGER ? null : flow.lag_ms;
}

function getAgeMs(checkpoint) {
  return checkpoint.age_ms === Number.MAX_SAFE_INTEGER ? null : checkpoint.age_ms;
}

function formatDuration(milliseconds) {
  if (milliseconds === null) return "unknown";
  return milliseconds < 1000 ? `${Math.round(milliseconds)} ms` : `${(milliseconds / 1000).toFixed(1)} s`;
}

/** Strings become text nodes, so topic and group names are never parsed as HTML. */
function createElement(name, children, properties = {}) {
  const element = Object.assign(document.createElement(name), properties);
  children.forEach((child) => element.append(child));
  return element;
}

function createTable(headings, rows) {
  const createRow = (cellName, cells) => createElement("tr", cells.map((cell) => createElement(cellName, [cell])));
  return createElement("table", [createRow("th", headings), ...rows.map((row) => createRow("td", row))]);
}

function renderTable(id, headings, rows, emptyText) {
  getElement(id).replaceChildren(
    rows.length === 0 ? createElement("span", [emptyText], { className: "muted" }) : createTable(headings, rows),
  );
}

/** The worker formats these sections, as it does for `sitemirror status`. */
function renderSections(id, sections) {
  getElement(id).replaceChildren(
    ...sections.map(({ title, lines, table }) =>
      createElement("div", [
        createElement("h2", [title]),
        ...lines.map((line) => createElement("p", [line])),
        ...(table.rows.length === 0 ? [] : [createTable(table.headings, table.rows)]),
      ], { className: lines.length > 0 && table.rows.length === 0 ? "text" : "" }),
    ),
  );
}

async function fetchJson(path) {
  const response = await fetch(path, { signal: AbortSignal.timeout(30_000) });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

function setSummary(state, text) {
  Object.assign(getElement("summary"), { className: `badge ${state}`, textContent: text });
}

/** The arrays peers, flows and checkpoints of a status list the other sites in the same order. */
function describePeer(status, index) {
  const peer = status.peers[index];
  if (peer.connection_count === 0) return { name: peer.site, state: "failure", label: "unreachable" };
  const behind =
    status.flows[index].lag_ms > MAX_HEALTHY_LAG_MS || status.checkpoints[index].age_ms > MAX_HEALTHY_CHECKPOINT_AGE_MS;
  const label = `${formatMegabits(peer.received_bits_per_s)} in, ${formatMegabits(peer.sent_bits_per_s)} out Mbit/s`;
  return { name: peer.site, state: behind ? "warning" : "healthy", label };
}

function renderOverview(status) {
  const peers = status.peers.map((_, index) => describePeer(status, index));
  const listPeers = (state) => peers.filter((peer) => peer.state === state).map((peer) => peer.name).join(", ");
  const reachableCount = status.workers.filter((worker) => worker.reachable).length;
  if (listPeers("failure")) setSummary("failure", `Unreachable: ${listPeers("failure")}`);
  else if (listPeers("warning")) setSummary("warning", `Behind: ${listPeers("warning")}`);
  else if (status.problems.length > 0 || reachableCount < status.workers.length) setSummary("warning", "Needs attention");
  else setSummary("healthy", "Current");
  getElement("site").textContent = status.site;
  getElement("workers").textContent = `${reachableCount} of ${status.workers.length} workers answering`;
  drawSiteMap(getElement("site-map"), status.site, peers);
}

function renderCharts(status) {
  const timeMs = Date.now();
  const lag = new Map(status.flows.map((flow) => [flow.origin, getLagMs(flow) === null ? null : flow.lag_ms / 1000]));
  const age = new Map(status.checkpoints.map((checkpoint) => [checkpoint.source, getAgeMs(checkpoint) === null ? null : checkpoint.age_ms / 1000]));
  history = [...history.filter((sample) => timeMs - sample.timeMs < HISTORY_MS), { timeMs, lag, age }];
  for (const name of ["lag", "age"]) {
    drawLineChart(getElement(`${name}-chart`), history.map((sample) => ({ timeMs: sample.timeMs, values: sample[name] })));
  }
}

function renderTables(status) {
  renderTable(
    "flows",
    ["Origin", "Partitions active", "Blocked", "Records/s", "Backlog", "Lag", "Recovery estimate", "Groups", "Checkpoint age", "Clamped", "Conflicts"],
    status.flows.map((flow, index) => [
      flow.origin,
      `${formatCount(flow.active_partition_count)} of ${formatCount(flow.partition_count)}`,
      formatCount(flow.blocked_partition_count),
      formatCount(flow.records_per_s),
      formatCount(flow.backlog_records),
      formatDuration(getLagMs(flow)),
      flow.estimated_recovery_s === 0 ? "current" : formatDuration(flow.estimated_recovery_s && flow.estimated_recovery_s * 1000),
      formatCount(status.checkpoints[index].group_count),
      formatDuration(getAgeMs(status.checkpoints[index])),
      formatCount(status.checkpoints[index].clamped_position_count),
      formatCount(status.checkpoints[index].conflict_count),
    ]),
    "No other site is configured.",
  );
  renderTable(
    "links",
    ["Link", "Direction", "Mbit/s", "Budget", "Use"],
    status.links.flatMap((link) =>
      [["from", link.received_bits_per_s], ["to", link.sent_bits_per_s]].map(([direction, rate]) => [
        link.name,
        `${direction} ${link.remote_sites.join(", ")}`,
        formatMegabits(rate),
        formatMegabits(link.budget_bits_per_s),
        createElement("meter", [], { value: rate / link.budget_bits_per_s }),
      ]),
    ),
    "No link of this site has a budget.",
  );
  renderTable(
    "problems",
    ["Kind (total)", "Subject", "Cause", "Fix"],
    status.problems.map((problem) => [`${problem.kind} (${status.problem_counts[problem.kind]})`, problem.subject, problem.cause, problem.fix]),
    "None.",
  );
}

async function refreshStatus() {
  try {
    const status = await fetchJson("status");
    renderOverview(status);
    renderCharts(status);
    renderTables(status);
  } catch (error) {
    setSummary("failure", `This worker does not answer: ${error.message}`);
  }
  setTimeout(refreshStatus, REFRESH_INTERVAL_MS);
}

async function refreshOverview() {
  const ids = ["sites", "groups", "topics"];
  try {
    const overview = await fetchJson("overview");
    ids.forEach((id) => renderSections(id, overview[id]));
  } catch (error) {
    ids.forEach((id) => renderTable(id, [], [], `The ${id} are unknown: ${error.message}`));
  }
  setTimeout(refreshOverview, OVERVIEW_INTERVAL_MS);
}

async function showPositions(groupId) {
  try {
    const table = await fetchJson(`positions?${new URLSearchParams({ group: groupId })}`);
    renderTable("positions", table.headings, table.rows, `Group ${groupId} has no mirrored positions at this site.`);
  } catch (error) {
    renderTable("positions", [], [], error.message);
  }
}

const lookupForm = getElement("lookup");
lookupForm.addEventListener("submit", (event) => {
  event.preventDefault();
  showPositions(lookupForm.elements.group.value);
});
lookupForm.elements.group.value = new URLSearchParams(location.search).get("group") ?? "";
if (lookupForm.elements.group.value) lookupForm.requestSubmit();
refreshStatus();
refreshOverview();
