const FETCH_INTERVAL_MS = 500;
/** Older layers are not shown. */
const MAX_AGE_MS = 2000;

/** @param {LayerState} layer @param {number} framesPerSecond */
function describeLayer({ asset, remaining_frames, paused }, framesPerSecond) {
  const seconds = Math.ceil((remaining_frames ?? 0) / framesPerSecond);
  const countdown = `-${Math.floor(seconds / 60)}:${String(seconds % 60).padStart(2, "0")}`;
  const time = remaining_frames === null ? "loop" : countdown;
  return `${time}${paused ? " paused" : ""} ${asset ?? "unknown clip"}`;
}

/** Polls /v1/layers on the active link, if that is a voter. */
export class LayerCache {
  /** @type {string[][]} */
  #descriptions = [];
  #fetchTime = -Infinity;
  #descriptionTime = -Infinity;
  /** @type {import("./node_link.js").NodeLink | null} */
  #fetchingLink = null;

  /**
   * For each surface, the remaining time and the clip of its layers, from the top one down.
   * @param {import("./cluster_connection.js").ClusterConnection} connection
   * @param {Rig} rig
   */
  getDescriptions(connection, rig) {
    const now = performance.now();
    const link = connection.getActiveLink();
    const isDue = now - this.#fetchTime >= FETCH_INTERVAL_MS;
    if (isDue && link?.status?.show && link !== this.#fetchingLink) this.#fetchLayers(link, rig);
    return now - this.#descriptionTime > MAX_AGE_MS ? [] : this.#descriptions;
  }

  /** @param {import("./node_link.js").NodeLink} link @param {Rig} rig */
  async #fetchLayers(link, rig) {
    this.#fetchingLink = link;
    this.#fetchTime = performance.now();
    const response = await link.fetchJson("/v1/layers");
    if (link !== this.#fetchingLink) return;
    this.#fetchingLink = null;
    if (!response) return;
    this.#descriptionTime = this.#fetchTime;
    this.#descriptions = /** @type {Layers} */ (response.body).surfaces.map(({ layers }) =>
      layers.map((layer) => describeLayer(layer, rig.frames_per_second)).reverse(),
    );
  }
}
