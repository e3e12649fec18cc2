import { mergeAlarms } from "./cluster_alarms.js";
import { NodeLink } from "./node_link.js";

const TIMER_INTERVAL_MS = 50;
/** A status older than this is stale. It leaves time for one failover. */
const MAX_STATUS_AGE_MS = 1000;

/**
 * @typedef {object} ConnectionListener
 * @property {() => void} handleChange
 * @property {(decisions: Decision[]) => void} handleDecisions
 * @property {() => void} handleUnauthorized
 */

/** @param {Status} status @param {string} name */
export function isWorkingSink(status, name) {
  return status.sinks.some(
    (sink) => sink.name === name && sink.reachable && sink.member && sink.presenting,
  );
}

/**
 * 0 for an unresponsive node. A voter that its leader hears is best, then one with a leader, then a
 * node that knows the outputs.
 * @param {NodeLink | null} link
 */
function rankLink(link) {
  if (!link?.status || !link.isResponsive()) return 0;
  const { state, leader, presenting } = link.status;
  const hasLeader = leader && (state === "leader" || state === "follower");
  const isHealthy = hasLeader && link.isHealthyVoter();
  return 1 + (state ? 1 : 0) + (presenting ? 2 : 0) + (hasLeader ? 4 : 0) + (isHealthy ? 4 : 0);
}

/**
 * Keeps a link to every voter and sink on each network, and subscribes on the best one. The
 * others are already authenticated, so a failover costs one message.
 */
export class ClusterConnection {
  /** @type {Welcome | null} */
  welcome = null;
  /**
   * The last status event of an active link, with the alarms of the whole cluster.
   * @type {Status | null}
   */
  status = null;
  #statusTime = 0;
  /** @type {Map<string, NodeLink>} */
  #linksByOrigin = new Map();
  /** @type {NodeLink | null} */
  #activeLink = null;
  #timer = setInterval(() => this.#runTimers(), TIMER_INTERVAL_MS);
  #token;
  #listener;

  /** @param {string} token @param {ConnectionListener} listener */
  constructor(token, listener) {
    this.#token = token;
    this.#listener = listener;
    this.#addLink(location.href);
  }

  getStatusAge() {
    return performance.now() - this.#statusTime;
  }

  isStale() {
    return this.getStatusAge() > MAX_STATUS_AGE_MS;
  }

  getActiveLink() {
    return this.#activeLink?.isResponsive() ? this.#activeLink : undefined;
  }

  /**
   * The responsive link to a node, which may be on a spare host.
   * @param {string} [name]
   */
  findLink(name) {
    const links = [...this.#linksByOrigin.values()];
    return links.find((link) => link.isResponsive() && link.status?.node === name);
  }

  /** The last status of each responsive voter and sink. */
  listNodeStatuses() {
    if (!this.welcome) return [];
    const { voters, sinks } = this.welcome.rig;
    return [...voters, ...sinks].flatMap(({ name }) => this.findLink(name)?.status ?? []);
  }

  /** The responsive link to a sink, preferably to one that presents. */
  findSinkLink() {
    const links = (this.welcome?.rig.sinks ?? []).flatMap(({ name }) => this.findLink(name) ?? []);
    const workingLink = links.find(({ status }) => status && isWorkingSink(status, status.node));
    // A sink of a pair that does not present may be cut off from the one that does.
    return workingLink ?? (this.welcome?.rig.sinks.length === 1 ? links[0] : undefined);
  }

  /**
   * The node that answers at `url`.
   * @param {string} url
   */
  findNodeName(url) {
    const link = this.#linksByOrigin.get(new URL(url).origin);
    return link?.isResponsive() ? link.status?.node : undefined;
  }

  /** The origin of the best responsive node, if the one in the address bar does not answer. */
  findFallbackOrigin() {
    if (this.#linksByOrigin.get(location.origin)?.isResponsive()) return undefined;
    const links = [...this.#linksByOrigin].filter(([, link]) => rankLink(link) > 0);
    return links.sort(([, first], [, second]) => rankLink(second) - rankLink(first))[0]?.[0];
  }

  /** @param {string} url */
  #addLink(url) {
    const { origin } = new URL(url);
    if (this.#linksByOrigin.has(origin)) return;
    const link = new NodeLink(origin, this.#token, {
      handleWelcome: (welcome) => {
        this.welcome = welcome;
        const { voters, sinks, spares = [] } = welcome.rig;
        for (const node of [...voters, ...sinks, ...spares]) {
          for (const nodeUrl of node.http_urls ?? [node.http_url]) this.#addLink(nodeUrl);
        }
      },
      handleStatusEvent: (sender, status) => {
        if (sender !== this.#activeLink) return;
        this.status = { ...status, alarms: mergeAlarms(status, this.listNodeStatuses()) };
        this.#statusTime = performance.now();
        this.#listener.handleChange();
      },
      handleDecisions: this.#listener.handleDecisions,
      handleUnauthorized: () => {
        // One node with a wrong token file must not end a working console.
        if (this.getActiveLink()) return;
        clearInterval(this.#timer);
        this.#listener.handleUnauthorized();
      },
    });
    this.#linksByOrigin.set(origin, link);
  }

  #runTimers() {
    let bestLink = this.#activeLink;
    for (const link of this.#linksByOrigin.values()) {
      link.runTimers();
      if (rankLink(link) > rankLink(bestLink)) bestLink = link;
    }
    if (bestLink !== this.#activeLink) this.#activeLink?.setSubscribed(false);
    this.#activeLink = bestLink;
    this.getActiveLink()?.setSubscribed(true);
    if (this.isStale()) this.#listener.handleChange();
  }
}
