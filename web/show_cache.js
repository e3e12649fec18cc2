/** The cues of the loaded show. They are fetched again after each show load. */
export class ShowCache {
  /** @type {Show | null} */
  #show = null;
  #logIndex = -1;
  #fetching = false;

  /**
   * Returns null, and starts a fetch, unless the cached show is that of the connection's status.
   * @param {import("./cluster_connection.js").ClusterConnection} connection
   */
  getShow(connection) {
    const logIndex = connection.status?.show?.log_index;
    if (logIndex === this.#logIndex) return this.#show;
    const link = connection.getActiveLink();
    if (link?.status?.show && !this.#fetching) this.#fetchShow(link, link.status.show.log_index);
    return null;
  }

  /** @param {import("./node_link.js").NodeLink} link @param {number} logIndex */
  async #fetchShow(link, logIndex) {
    this.#fetching = true;
    const response = await link.fetchJson("/v1/show");
    this.#fetching = false;
    if (!response) return;
    this.#show = /** @type {Show} */ (response.body);
    this.#logIndex = logIndex;
  }
}
