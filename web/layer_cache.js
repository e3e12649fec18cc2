import { formatCountdown } from "./format.js";

const FETCH_INTERVAL_MS = 500;
/** Older layers are not shown. */
const MAX_AGE_MS = 2000;

/** @param {LayerState} layer @param {number} framesPerSecond */
export function describeLayer({ asset, remaining_frames, paused }, framesPerSecond) {
  const time =
    remaining_frames === null ? "loop" : `-${formatCountdown(remaining_frames, framesPerSecond)}`;
  return `${time}${paused ? " paused" : ""} ${asset ?? "unknown clip"}`;
}

/** Polls /v1/layers on the active link, if that is a voter. */
export class LayerCache {
  /** @type {Layers | null} */
  #layers = null;
  #fetchTime = -Infinity;
  #layersTime = -Infinity;
  /** @type {import("./node_link.js").NodeLink | null} */
  #fetchingLink = null;

  /** @param {import("./cluster_connection.js").ClusterConnection} connection */
  getLayers(connection) {
    const now = performance.now();
    const link = connection.getActiveLink();
    const isDue = now - this.#fetchTime >= FETCH_INTERVAL_MS;
    if (isDue && link?.status?.show && link !== this.#fetchingLink) this.#fetchLayers(link);
    return now - this.#layersTime > MAX_AGE_MS ? null : this.#layers;
  }

  /** @param {import("./node_link.js").NodeLink} link */
  async #fetchLayers(link) {
    this.#fetchingLink = link;
    this.#fetchTime = performance.now();
    const response = await link.fetchJson("/v1/layers");
    if (link !== this.#fetchingLink) return;
    this.#fetchingLink = null;
    if (!response) return;
    this.#layersTime = this.#fetchTime;
    this.#layers = /** @type {Layers} */ (response.body);
  }
}
