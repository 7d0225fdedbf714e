const SERIES_COLORS = ["#2f6fde", "#c2439b", "#0f9d9a", "#8a6d1f", "#7452d6"];
const PLOT = { left: 40, right: 392, top: 26, bottom: 190 };

export const HISTORY_MS = 600_000;

function createSvgElement(name, attributes, text = "") {
  const element = document.createElementNS("http://www.w3.org/2000/svg", name);
  Object.entries(attributes).forEach(([key, value]) => element.setAttribute(key, value));
  element.textContent = text;
  return element;
}

function createLabel(x, y, text, attributes = {}) {
  return createSvgElement("text", { x, y, "text-anchor": "middle", ...attributes }, text);
}

function roundUpAxis(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return magnitude * [1, 2, 4, 6, 10].find((factor) => factor * magnitude >= value);
}

/** Draws one line per name. Each sample is {timeMs, values: Map of name to value}. */
export function drawLineChart(svg, samples) {
  const latest = samples.at(-1);
  const durationMs = Math.max(60_000, latest.timeMs - samples[0].timeMs);
  const maxValue = roundUpAxis(Math.max(1, ...samples.flatMap((sample) => [...sample.values.values()])));
  const getX = (timeMs) => PLOT.right - ((latest.timeMs - timeMs) / durationMs) * (PLOT.right - PLOT.left);
  const getY = (value) => PLOT.bottom - (value / maxValue) * (PLOT.bottom - PLOT.top);
  svg.replaceChildren(
    createLabel(PLOT.left, 206, `${Math.round(durationMs / 1000)} s ago`, { "text-anchor": "start" }),
    createLabel(PLOT.right, 206, "now", { "text-anchor": "end" }),
  );
  for (const value of [0, maxValue / 2, maxValue]) {
    svg.append(
      createSvgElement("line", { class: "grid", x1: PLOT.left, x2: PLOT.right, y1: getY(value), y2: getY(value) }),
      createLabel(PLOT.left - 6, getY(value) + 4, value, { "text-anchor": "end" }),
    );
  }
  [...latest.values.keys()].forEach((name, index) => {
    const color = SERIES_COLORS[index % SERIES_COLORS.length];
    const points = samples
      .filter((sample) => Number.isFinite(sample.values.get(name)))
      .map((sample) => `${getX(sample.timeMs)},${getY(sample.values.get(name))}`);
    const legendX = PLOT.left + index * 90;
    svg.append(
      createSvgElement("polyline", { points: points.join(" "), fill: "none", stroke: color, "stroke-width": 2 }),
      createSvgElement("rect", { x: legendX, y: 4, width: 10, height: 10, fill: color }),
      createLabel(legendX + 14, 13, name, { "text-anchor": "start" }),
    );
  });
}

/** Draws the local site and its connections. Each peer is {name, state, label}. */
export function drawSiteMap(svg, site, peers) {
  const createSite = (x, y, name, state) => [
    createSvgElement("circle", { cx: x, cy: y, r: 32, class: state }),
    createLabel(x, y + 4, name, { class: "site-name" }),
  ];
  const peerElements = peers.flatMap((peer, index) => {
    const x = (400 * (index + 0.5)) / peers.length;
    return [
      createSvgElement("line", { class: `connection ${peer.state}`, x1: x, y1: 58, x2: 200, y2: 172 }),
      ...createSite(x, 58, peer.name, peer.state),
      createLabel(x, 14, peer.label),
    ];
  });
  svg.replaceChildren(...peerElements, ...createSite(200, 172, site, ""));
}
