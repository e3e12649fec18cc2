// Text and states are elements, which change rarely. Everything that moves is on one canvas behind
// them, so a status event costs no layout however many surfaces there are.

import {
  findChildIndex,
  getElement,
  getInput,
  renderChildren,
  setAttribute,
  setIndication,
  setText,
} from "./dom.js";
import { describeSurface, formatSlot } from "./format.js";
import { describeLayer } from "./layer_cache.js";

/**
 * From the most to the least detailed; panels.css hides the text that does not fit. Sizes are in CSS
 * pixels. `inset` is the space above and below the picture.
 */
const TILE_STYLES = [
  { name: "full", minWidth: 112, minHeight: 54, gap: 5, inset: 21, barCount: 16 },
  { name: "small", minWidth: 72, minHeight: 44, gap: 3, inset: 18, barCount: 16 },
  { name: "named", minWidth: 84, minHeight: 28, gap: 3, inset: 3, barCount: 16 },
  { name: "line", minWidth: 72, minHeight: 16, gap: 1, inset: 2, barCount: 16 },
  { name: "compact", minWidth: 22, minHeight: 16, gap: 2, inset: 2, barCount: 4 },
];
const PREFERRED_ASPECT_RATIO = 16 / 9;
const SWEEP_FRAME_COUNT = 240;
const SWEEP_HEIGHT_PIXELS = 2;
const CLIP_LINE_HEIGHT_PIXELS = 14;
/** The hash of a frame with no visible layer. */
const EMPTY_CONTENT_HASH = "2d06800538d394c2";

/**
 * Selects the most detailed style with which every tile is visible without scrolling.
 * @param {number} tileCount
 * @param {number} width
 * @param {number} height
 */
function computeLayout(tileCount, width, height) {
  const columnRanges = TILE_STYLES.map((tile) => ({
    tile,
    minCount: Math.ceil(tileCount / Math.floor((height + tile.gap) / (tile.minHeight + tile.gap))),
    maxCount: Math.floor((width + tile.gap) / (tile.minWidth + tile.gap)),
  }));
  const { tile, minCount, maxCount } =
    columnRanges.find((range) => range.minCount <= range.maxCount) ??
    columnRanges[columnRanges.length - 1];
  const preferredCount = Math.ceil(
    Math.sqrt((tileCount * width) / height / PREFERRED_ASPECT_RATIO),
  );
  const columnCount = Math.max(
    1,
    Math.min(Math.max(preferredCount, minCount), maxCount, tileCount),
  );
  const rowCount = Math.ceil(tileCount / columnCount);
  const columnPitch = Math.floor((width + tile.gap) / columnCount);
  const fittedPitch = Math.min((height + tile.gap) / rowCount, columnPitch * 0.75);
  const rowPitch = Math.max(Math.floor(fittedPitch), tile.minHeight + tile.gap);
  return { tile, columnCount, rowCount, columnPitch, rowPitch };
}

/**
 * The bars are the digits of the content hash: they move while the content moves, and match on
 * surfaces with equal content. The line below them advances with the record's show frame.
 * @param {CanvasRenderingContext2D} context
 * @param {FrameRecord} record
 * @param {{x: number, y: number, width: number, height: number}} area
 * @param {number} barCount
 * @param {string} barColor
 */
function drawRecord(context, record, { x, y, width, height }, barCount, barColor) {
  const barPitch = width / barCount;
  const maxBarHeight = height - SWEEP_HEIGHT_PIXELS - 1;
  context.fillStyle = barColor;
  for (let index = 0; index < barCount && record.content_hash !== EMPTY_CONTENT_HASH; ++index) {
    const digit = Number.parseInt(record.content_hash[index], 16);
    const barHeight = Math.ceil((maxBarHeight * (digit + 1)) / 16);
    const barX = Math.round(x + index * barPitch);
    context.fillRect(barX, y + maxBarHeight - barHeight, Math.floor(barPitch) - 1, barHeight);
  }
  const sweepFraction = ((record.show_frame % SWEEP_FRAME_COUNT) + 1) / SWEEP_FRAME_COUNT;
  context.fillStyle = "#9fd4ff";
  context.fillRect(x, y + height, Math.ceil(width * sweepFraction), -SWEEP_HEIGHT_PIXELS);
}

/**
 * Draws as many of `clips` as fit in `area`.
 * @param {CanvasRenderingContext2D} context
 * @param {string[]} clips
 * @param {{x: number, y: number, width: number, height: number}} area
 */
function drawClips(context, clips, { x, y, width, height }) {
  context.font = "600 12px system-ui, sans-serif";
  context.fillStyle = "#fff";
  clips.slice(0, Math.floor(height / CLIP_LINE_HEIGHT_PIXELS)).forEach((text, index) => {
    context.fillText(text, x, y + (index + 1) * CLIP_LINE_HEIGHT_PIXELS - 3, width);
  });
}

export class SurfaceWall {
  selectedIndex = 0;
  /** Whether a surface's content changed between the last two reports of the sink. */
  isMoving = false;
  /** @type {(FrameRecord | null)[]} */
  #outputs = [];
  #searchText = "";
  #tiles = getElement("tiles");
  #canvas = /** @type {HTMLCanvasElement} */ (getElement("pictures"));
  #context = /** @type {CanvasRenderingContext2D} */ (this.#canvas.getContext("2d"));
  /**
   * Null after a resize.
   * @type {ReturnType<typeof computeLayout> | null}
   */
  #layout = null;

  /** @param {() => void} requestRender */
  constructor(requestRender) {
    new ResizeObserver(() => {
      this.#layout = null;
      requestRender();
    }).observe(getElement("wall"));
    this.#tiles.addEventListener("click", (event) => {
      this.#selectTile(findChildIndex(this.#tiles, event));
      requestRender();
    });
    const search = getInput("surface-search");
    search.addEventListener("input", () => {
      this.#searchText = search.value.trim().toLowerCase();
      const names = [...this.#tiles.children].map((tile) => tile.children[0].textContent ?? "");
      const index = names.findIndex((name) => this.#matchesSearch(name));
      if (this.#searchText && index >= 0) this.selectedIndex = index;
      requestRender();
    });
    search.addEventListener("keydown", ({ key }) => {
      if (key === "Enter") search.blur();
    });
    this.#tiles.addEventListener("keydown", (event) => {
      const rowStep = this.#layout?.columnCount ?? 1;
      const step = { ArrowLeft: -1, ArrowRight: 1, ArrowUp: -rowStep, ArrowDown: rowStep }[
        event.key
      ];
      if (!step || event.shiftKey) return;
      event.preventDefault();
      this.#selectTile(this.selectedIndex + step);
      requestRender();
    });
  }

  /** @param {string} name */
  #matchesSearch(name) {
    return name.toLowerCase().includes(this.#searchText);
  }

  /** @param {Status} status @param {Rig} rig @param {Layers | null} layers */
  render(status, rig, layers) {
    this.#detectMotion(status.surfaces.map(({ output }) => output));
    this.#layout ??= this.#applyLayout(status.surfaces.length);
    const { tile, columnCount, columnPitch, rowPitch } = this.#layout;
    const barColor = status.muted ? "#39414c" : "#2a6690";
    this.#context.clearRect(0, 0, columnCount * columnPitch, this.#layout.rowCount * rowPitch);
    renderChildren(this.#tiles, status.surfaces, (element, surface, index) => {
      const indication = describeSurface(surface, status);
      const clips = (layers?.surfaces[index].layers ?? [])
        .map((layer) => describeLayer(layer, rig.frames_per_second))
        .reverse();
      this.#renderTile(element, surface, indication, index);
      setAttribute(element, "title", [`${surface.name}: ${indication.text}`, ...clips].join("\n"));
      if (!surface.output) return;
      const area = {
        x: (index % columnCount) * columnPitch + tile.gap + 1,
        y: Math.floor(index / columnCount) * rowPitch + tile.inset,
        width: columnPitch - 3 * tile.gap - 2,
        height: rowPitch - tile.gap - 2 * tile.inset,
      };
      drawRecord(this.#context, surface.output, area, tile.barCount, barColor);
      if (tile.name === "full") drawClips(this.#context, clips, area);
    });
    const onAirCount = status.surfaces.filter((surface) => surface.output).length;
    const standbyCount = status.surfaces.filter(
      (surface) => surface.output && surface.standby,
    ).length;
    const summary = `${onAirCount} of ${status.surfaces.length} on air · ${standbyCount} with a standby`;
    setText(getElement("wall-summary"), summary);
  }

  /** @param {(FrameRecord | null)[]} outputs */
  #detectMotion(outputs) {
    /** @param {keyof FrameRecord} field */
    const hasChanged = (field) =>
      outputs.some((output, index) => {
        const previous = this.#outputs[index];
        return output && previous && output[field] !== previous[field];
      });
    if (hasChanged("show_frame")) this.isMoving = hasChanged("content_hash");
    this.#outputs = outputs;
  }

  /**
   * @param {Element} element
   * @param {SurfaceStatus} surface
   * @param {Indication} indication
   * @param {number} index
   */
  #renderTile(element, surface, indication, index) {
    const [name, slot, epoch, state] = element.children;
    setText(name, surface.name);
    setText(slot, surface.on_air ? formatSlot(surface.on_air) : "");
    setText(epoch, surface.on_air ? `e${surface.epoch}` : "");
    setIndication(state, indication);
    setAttribute(element, "data-state", indication.severity);
    setAttribute(element, "data-matches", this.#matchesSearch(surface.name));
    setAttribute(element, "aria-pressed", index === this.selectedIndex);
    setAttribute(element, "tabindex", index === this.selectedIndex ? 0 : -1);
  }

  /** @param {number} index */
  #selectTile(index) {
    const element = this.#tiles.children[index];
    if (!(element instanceof HTMLElement)) return;
    this.selectedIndex = index;
    element.focus();
  }

  /** @param {number} tileCount */
  #applyLayout(tileCount) {
    const wall = getElement("wall");
    const layout = computeLayout(tileCount, wall.clientWidth, wall.clientHeight);
    const { tile, columnCount, rowCount, columnPitch, rowPitch } = layout;
    this.#tiles.className = tile.name;
    Object.assign(this.#tiles.style, {
      gap: `${tile.gap}px`,
      gridTemplateColumns: `repeat(${columnCount}, ${columnPitch - tile.gap}px)`,
      gridAutoRows: `${rowPitch - tile.gap}px`,
    });
    const width = columnCount * columnPitch - tile.gap;
    const height = rowCount * rowPitch - tile.gap;
    Object.assign(this.#canvas.style, { width: `${width}px`, height: `${height}px` });
    this.#canvas.width = width * devicePixelRatio;
    this.#canvas.height = height * devicePixelRatio;
    this.#context.scale(devicePixelRatio, devicePixelRatio);
    return layout;
  }
}
