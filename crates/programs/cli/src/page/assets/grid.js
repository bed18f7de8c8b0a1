// The map: a honeycomb for each index of the grid's first axis, and a row for the trunk's shards.

import { make, nameOf } from "./words.js";

const GAP = 16;
const ROW_HEIGHT = Math.sqrt(3) / 2;
const CELL_MAX = 20;
const HEIGHT_WANTED = 270;

// The index of the part under the mouse, or of the one that was last tapped.
let pointedAt = -1;

const holders = (part) => part.copies + part.copies_away + part.copies_unchecked;
const colour = (name) => getComputedStyle(document.documentElement).getPropertyValue(`--${name}`);

/** For each view: its key, and a part's colour. `heat` is 1 at twice the mean traffic of its kind of part. */
const VIEWS = {
  load: {
    key: { cool: "idle", honey: "average", hot: "twice that", line: "not running" },
    paint(part, heat, colours) {
      if (!part.running) return colours.line;
      const [from, to, share] = heat < 0.5 ? ["cool", "honey", 2 * heat] : ["honey", "hot", 2 * heat - 1];
      return `color-mix(in oklab, ${colours[from]}, ${colours[to]} ${Math.round(100 * share)}%)`;
    },
  },
  health: {
    key: { good: "running", honey: "on this machine", bad: "waiting for a host" },
    paint: (part, _, colours) => (!part.running ? colours.bad : part.mine ? colours.honey : colours.good),
  },
  copies: {
    key: { good: "4 or more", poor: "3", bad: "under 3 on running machines", line: "not saved or not checked yet" },
    paint(part, _, colours) {
      if (part.copies >= 3) return part.copies > 3 ? colours.good : colours.poor;
      return holders(part) && part.copies + part.copies_unchecked < 3 ? colours.bad : colours.line;
    },
  },
};

/** Centres of all the cells, from the arrangement of blocks that gives the largest. */
function layOut(grid, partCount, width) {
  const experts = grid.reduce((product, side) => product * side, 1);
  const blocks = grid.length > 1 ? grid[0] : 1;
  const perBlock = experts / blocks;
  const columns = Math.ceil(Math.sqrt(perBlock));
  const rows = Math.ceil(perBlock / columns);
  const arrangements = Array.from({ length: blocks }, (_, index) => {
    const across = index + 1;
    const down = Math.ceil(blocks / across);
    const fitsWidth = (width - GAP * (across - 1)) / across / (columns + 0.5);
    const fitsHeight = (HEIGHT_WANTED - GAP * (down - 1)) / down / (rows * ROW_HEIGHT);
    return { across, down, cell: Math.min(fitsWidth, fitsHeight, CELL_MAX) };
  });
  const { across, down, cell } = arrangements.reduce((best, next) => (next.cell >= best.cell ? next : best));

  const [strideX, strideY] = [(columns + 0.5) * cell + GAP, rows * ROW_HEIGHT * cell + GAP];
  const [left, perLine] = [(width - across * strideX + GAP) / 2, Math.floor((across * strideX - GAP) / cell - 0.5)];
  const at = (x, y, column, row) => ({
    x: left + x + (column + 0.5 + (row % 2) / 2) * cell,
    y: y + (row * ROW_HEIGHT + 0.6) * cell,
  });
  const centres = Array.from({ length: partCount }, (_, index) => {
    const shard = index - experts;
    if (shard >= 0) return at(0, down * strideY, shard % perLine, Math.floor(shard / perLine));
    const [block, place] = [Math.floor(index / perBlock), index % perBlock];
    return at((block % across) * strideX, Math.floor(block / across) * strideY, place % columns, Math.floor(place / columns));
  });
  return { centres, cell };
}

function describe(part, members) {
  const owner = part.owner === null ? "" : ` at ${nameOf(members[part.owner])}`;
  const counts = [[part.copies, "running"], [part.copies_away, "away"], [part.copies_unchecked, "not checked yet"]];
  const where = counts.filter(([count]) => count).map((words) => words.join(" ")).join(", ");
  const saved = holders(part) ? `step ${part.saved_step} saved on ${holders(part)} machines: ${where}` : "not saved yet";
  return `${part.name}: ${part.running ? `running${owner}` : "waiting for a host"}; ${saved}`;
}

/** By bytes, and not by the share of the host's link, which would make a slow host's experts look the busiest. */
export function heatsOf(parts) {
  const isShard = (part) => part.name.startsWith("trunk");
  const mean = (some) => some.reduce((sum, part) => sum + part.bytes_per_s, 0) / some.filter((part) => part.bytes_per_s > 0).length;
  const [shard, expert] = [parts.filter(isShard), parts.filter((part) => !isShard(part))].map(mean);
  return parts.map((part) => Math.min(1, part.bytes_per_s / (2 * (isShard(part) ? shard : expert)) || 0));
}

export function drawGrid(canvas, key, pointed, swarm, viewName) {
  const view = VIEWS[viewName];
  const colours = Object.fromEntries(Object.keys(view.key).map((name) => [name, colour(name)]));
  key.replaceChildren(...Object.entries(view.key).flatMap(([name, meaning]) => {
    const swatch = make("i", "");
    swatch.style.background = colours[name];
    return [swatch, meaning];
  }));
  const hint = swarm.parts.length ? "A cell for each expert; the trunk is below." : "Asking the councils…";
  const showPointed = () => (pointed.textContent = swarm.parts[pointedAt] ? describe(swarm.parts[pointedAt], swarm.members) : hint);
  showPointed();
  if (!swarm.parts.length) return canvas.getContext("2d").reset();

  const width = canvas.clientWidth;
  const { centres, cell } = layOut(swarm.grid, swarm.parts.length, width);
  canvas.width = width * devicePixelRatio;
  canvas.height = (centres.at(-1).y + cell) * devicePixelRatio;
  const pen = canvas.getContext("2d");
  pen.scale(devicePixelRatio, devicePixelRatio);

  const heats = heatsOf(swarm.parts);
  swarm.parts.forEach((part, index) => {
    const { x, y } = centres[index];
    const mine = swarm.members[part.owner]?.me;
    pen.fillStyle = view.paint({ ...part, mine }, heats[index], colours);
    pen.beginPath();
    for (let corner = 0; corner < 6; corner++) {
      const angle = (corner * Math.PI) / 3;
      pen.lineTo(x + 0.52 * cell * Math.sin(angle), y + 0.52 * cell * Math.cos(angle));
    }
    pen.fill();
  });

  canvas.onpointermove = canvas.onpointerdown = ({ offsetX, offsetY }) => {
    pointedAt = centres.findIndex(({ x, y }) => Math.hypot(x - offsetX, y - offsetY) < cell * 0.58);
    showPointed();
  };
  canvas.onmouseleave = () => {
    pointedAt = -1;
    showPointed();
  };
}
