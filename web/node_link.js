/** A node that owes a status for this long is unresponsive: five missed status events. */
const STATUS_TIMEOUT_MS = 500;
/** A connection that owes a status for this long is replaced. */
const CONNECTION_TIMEOUT_MS = 10_000;
const RECONNECT_INTERVAL_MS = 1000;
const POLL_INTERVAL_MS = 2000;
/** The largest show loads within a few seconds. */
const FETCH_TIMEOUT_MS = 30_000;
/** An upper bound on the relative rate of two clocks. */
const MAX_CLOCK_DRIFT = 0.001;

/**
 * @typedef {object} LinkListener
 * @property {(welcome: Welcome) => void} handleWelcome
 * @property {(link: NodeLink, status: Status) => void} handleStatusEvent
 * @property {(decisions: Decision[]) => void} handleDecisions
 * @property {() => void} handleUnauthorized
 */

/**
 * Returns a changed copy of `value`, because the panels compare a status with the previous one.
 * @param {any} value
 * @param {any} changes
 * @returns {any}
 */
function applyChanges(value, changes) {
  if (!(value instanceof Object) || changes?.constructor !== Object) return changes;
  const copy = Array.isArray(value) ? [...value] : { ...value };
  for (const key in changes) copy[key] = applyChanges(value[key], changes[key]);
  return copy;
}

/** A WebSocket to one node. It reconnects, and polls the status, which also measures the round trip. */
export class NodeLink {
  /**
   * The last status, which is kept after a disconnection.
   * @type {Status | null}
   */
  status = null;
  /**
   * The status of the last event, however late, to which the next changes apply.
   * @type {Status | null}
   */
  #eventStatus = null;
  /** @type {WebSocket | null} */
  #socket = null;
  /** @type {Map<number | null, (response: NodeResponse | null) => void>} */
  #resolversById = new Map();
  #nextId = 1;
  #subscribed = false;
  /** The node's clock minus this page's, or null before the connection's first status. */
  #clockOffset = /** @type {number | null} */ (null);
  #clockSampleTime = 0;
  /** An upper bound of that difference, from the round trips of the polls. */
  #maxClockOffset = Infinity;
  #pollTime = 0;
  /** Since when a status is owed; Infinity between polls. */
  #waitStart = Infinity;
  /** The time of the next connection attempt or poll. */
  #nextActionTime = 0;
  /** Since when the node is not among its own `healthy_voters`; Infinity while it is. */
  #unhealthyTime = -Infinity;
  #httpUrl;
  #token;
  #listener;

  /** @param {string} httpUrl @param {string} token @param {LinkListener} listener */
  constructor(httpUrl, token, listener) {
    this.#httpUrl = httpUrl;
    this.#token = token;
    this.#listener = listener;
  }

  isResponsive() {
    return this.#clockOffset !== null && performance.now() - this.#waitStart < STATUS_TIMEOUT_MS;
  }

  /** A voter that cannot send still names its leader. A short lapse causes no failover. */
  isHealthyVoter() {
    return performance.now() - this.#unhealthyTime < STATUS_TIMEOUT_MS;
  }

  runTimers() {
    const now = performance.now();
    if (now - this.#waitStart > CONNECTION_TIMEOUT_MS) this.#closeSocket();
    if (this.#waitStart < Infinity || now < this.#nextActionTime) return;
    if (this.#socket) this.#pollStatus();
    else this.#openSocket();
  }

  /** @param {boolean} subscribed */
  setSubscribed(subscribed) {
    if (subscribed === this.#subscribed) return;
    this.#subscribed = subscribed;
    const topics = subscribed ? ["output_changes", "decisions"] : [];
    this.#sendMessage({ type: "subscribe", topics });
    this.#waitStart = Math.min(this.#waitStart, performance.now());
    if (!subscribed) this.#pollStatus();
  }

  /**
   * Resolves to null if the connection closes first.
   * @param {string} path
   * @param {object} body
   * @param {number} pressTime The page time of the key press, from which a mute or restore counts.
   * @param {number} deadline The node refuses the request if it reads it after this page time.
   */
  sendPost(path, body, pressTime, deadline) {
    const clockOffset = this.#clockOffset ?? 0;
    // It errs on the late side, so that no earlier command supersedes this one.
    const issued_ms = Math.ceil(pressTime + Math.max(clockOffset, this.#maxClockOffset));
    return this.#sendRequest({
      path,
      body,
      issued_ms,
      deadline_ms: Math.floor(deadline + clockOffset),
    });
  }

  /**
   * Resolves to null unless the node answers with 200.
   * @param {string} path
   */
  async fetchJson(path) {
    const response = await this.#sendRequest({ method: "GET", path });
    return response?.status === 200 ? response : null;
  }

  /**
   * For show files, which the WebSocket does not carry. Resolves to null if there is no answer.
   * @param {string} path
   * @param {string} [body] Makes it a POST.
   */
  async fetchText(path, body) {
    const controller = new AbortController();
    setTimeout(() => controller.abort(), FETCH_TIMEOUT_MS);
    try {
      const response = await fetch(this.#httpUrl + path, {
        method: body === undefined ? "GET" : "POST",
        headers: { Authorization: `Bearer ${this.#token}` },
        body,
        cache: "no-store",
        signal: controller.signal,
      });
      return { ok: response.ok, text: await response.text() };
    } catch {
      return null;
    }
  }

  /** @param {object} fields @returns {Promise<NodeResponse | null>} */
  #sendRequest(fields) {
    const id = this.#nextId++;
    this.#sendMessage({ type: "request", id, ...fields });
    return new Promise((resolve) => this.#resolversById.set(id, resolve));
  }

  /** @param {object} message */
  #sendMessage(message) {
    if (this.#socket?.readyState === WebSocket.OPEN) this.#socket.send(JSON.stringify(message));
  }

  #openSocket() {
    this.#waitStart = performance.now();
    this.#socket = new WebSocket(`${this.#httpUrl.replace(/^http/, "ws")}/v1/websocket`);
    this.#socket.onopen = () => this.#sendMessage({ type: "authenticate", token: this.#token });
    this.#socket.onmessage = (event) => this.#handleMessage(JSON.parse(event.data));
    this.#socket.onclose = () => this.#closeSocket();
  }

  #closeSocket() {
    if (!this.#socket) return;
    this.#socket.onmessage = this.#socket.onclose = null;
    this.#socket.close();
    this.#socket = this.#clockOffset = null;
    this.#maxClockOffset = Infinity;
    this.#subscribed = false;
    this.#waitStart = Infinity;
    this.#nextActionTime = performance.now() + RECONNECT_INTERVAL_MS;
    for (const resolve of this.#resolversById.values()) resolve(null);
    this.#resolversById.clear();
  }

  async #pollStatus() {
    const sendTime = performance.now();
    const drift = (sendTime - this.#pollTime) * MAX_CLOCK_DRIFT;
    this.#pollTime = sendTime;
    this.#waitStart = Math.min(this.#waitStart, sendTime);
    const response = await this.fetchJson("/v1/status");
    if (!response) return;
    const delay = this.#measureDelay(response.time_ms);
    // The lower bound jumps after a suspension of this page's clock. time_ms is rounded down.
    const previousBound = Math.max(this.#maxClockOffset + drift, this.#clockOffset ?? 0);
    this.#maxClockOffset = Math.min(previousBound, response.time_ms + 1 - sendTime);
    if (delay > STATUS_TIMEOUT_MS) this.#pollStatus();
    else this.#storeStatus(/** @type {Status} */ (response.body));
  }

  /**
   * How much longer than the connection's fastest message the one sent at `nodeTime` took. The
   * transit time makes the offset too low, so a deadline errs on the early side.
   * @param {number} nodeTime
   */
  #measureDelay(nodeTime) {
    const now = performance.now();
    const drift = (now - this.#clockSampleTime) * MAX_CLOCK_DRIFT;
    this.#clockOffset = Math.max(nodeTime - now, (this.#clockOffset ?? -Infinity) - drift);
    this.#clockSampleTime = now;
    return now + this.#clockOffset - nodeTime;
  }

  /** @param {Status} status */
  #storeStatus(status) {
    const now = performance.now();
    this.status = status;
    const isHealthy = status.healthy_voters.includes(status.node);
    this.#unhealthyTime = isHealthy ? Infinity : Math.min(this.#unhealthyTime, now);
    this.#waitStart = this.#subscribed ? now : Infinity;
    this.#nextActionTime = now + POLL_INTERVAL_MS;
  }

  /** @param {Status} status @param {number} nodeTime */
  #handleStatusEvent(status, nodeTime) {
    this.#eventStatus = status;
    // A congested link delivers a steady stream of old events.
    if (this.#measureDelay(nodeTime) > STATUS_TIMEOUT_MS) return;
    this.#storeStatus(status);
    this.#listener.handleStatusEvent(this, status);
    if (performance.now() - this.#pollTime > POLL_INTERVAL_MS) this.#pollStatus();
  }

  /** @param {NodeMessage} message */
  #handleMessage(message) {
    switch (message.type) {
      case "welcome":
        this.#listener.handleWelcome(message);
        this.#pollStatus();
        break;
      case "response":
        if (message.status === 401) this.#listener.handleUnauthorized();
        this.#resolversById.get(message.id)?.(message);
        this.#resolversById.delete(message.id);
        break;
      case "status":
        this.#handleStatusEvent(message.status, message.time_ms);
        break;
      case "status_changes":
        this.#handleStatusEvent(
          applyChanges(this.#eventStatus, message.status_changes),
          message.time_ms,
        );
        break;
      case "decisions":
        this.#listener.handleDecisions(message.decisions);
        break;
    }
  }
}
