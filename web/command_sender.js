import { generateHexString } from "./identity.js";

/** A command is neither sent nor accepted by a node later than this after the key press. */
const SEND_TIMEOUT_MS = 1000;
/** A voter answers within 2 s. */
const RESULT_TIMEOUT_MS = SEND_TIMEOUT_MS + 2000;
const RETRY_INTERVAL_MS = 50;

/** @typedef {import("./node_link.js").NodeLink} NodeLink */

/** @type {CommandResult} */
const NOT_SENT = { status: "refused", message: "No node is reachable, so it was not sent." };
/** @type {CommandResult} */
const NO_RESULT = {
  status: "unconfirmed",
  message: "It may have run. Check the playhead and the command log before you repeat it.",
};

/**
 * Whether no other attempt can get a different result. This page names no asset or surface group,
 * so a request that is invalid on one node is invalid on all.
 * @param {CommandResult} result
 */
function isFinal(result) {
  if (result.reason === "invalid_request") return true;
  return result.status === "acknowledged" || Boolean(result.final || result.log_index);
}

/** Sends each command until it has a final result or SEND_TIMEOUT_MS has passed. */
export class CommandSender {
  /** @type {Map<string, (result: CommandResult) => void>} */
  #finishersByRequestId = new Map();
  #connection;
  #consoleName;

  /**
   * @param {import("./cluster_connection.js").ClusterConnection} connection
   * @param {string} consoleName
   */
  constructor(connection, consoleName) {
    this.#connection = connection;
    this.#consoleName = consoleName;
  }

  /**
   * Every attempt has the same request_id, so the command runs at most once.
   * @param {string} path
   * @param {object} fields
   */
  sendLoggedCommand(path, fields = {}) {
    const request_id = `web-${generateHexString(8)}`;
    const body = { request_id, console: this.#consoleName, ...fields };
    return this.#sendAttempts(path, body, () => [this.#connection.getActiveLink()]);
  }

  /**
   * Sink commands are idempotent, so they are sent both through a voter and directly.
   * @param {string} path
   * @param {object} body
   */
  sendSinkCommand(path, body = {}) {
    return this.#sendAttempts(path, body, () => [
      this.#connection.getActiveLink(),
      this.#connection.findLink(this.#connection.welcome?.rig.sink.name),
    ]);
  }

  /**
   * The decisions give the result if the response was lost.
   * @param {Decision[]} decisions
   */
  handleDecisions(decisions) {
    for (const decision of decisions)
      this.#finishersByRequestId.get(decision.request_id)?.(decision);
  }

  /**
   * @param {string} path
   * @param {{request_id?: string}} body
   * @param {() => (NodeLink | undefined)[]} listLinks
   * @returns {Promise<CommandResult>}
   */
  #sendAttempts(path, body, listLinks) {
    const startTime = performance.now();
    /**
     * The links with an attempt that was not refused.
     * @type {Set<NodeLink>}
     */
    const undecidedLinks = new Set();
    let lastRefusal = NOT_SENT;
    return new Promise((resolve) => {
      /** @param {CommandResult} result */
      const finishCommand = (result) => {
        clearInterval(timer);
        if (body.request_id) this.#finishersByRequestId.delete(body.request_id);
        resolve(result);
      };
      /** @param {NodeLink} link */
      const sendAttempt = async (link) => {
        undecidedLinks.add(link);
        const response = await link.sendPost(path, body, startTime + SEND_TIMEOUT_MS);
        const result = /** @type {CommandResult} */ (response?.body ?? NO_RESULT);
        if (isFinal(result)) {
          finishCommand(result);
        } else if (result.status === "refused") {
          lastRefusal = result;
          undecidedLinks.delete(link);
        }
      };
      const advanceCommand = () => {
        const elapsedTime = performance.now() - startTime;
        if (elapsedTime < SEND_TIMEOUT_MS) {
          for (const link of listLinks()) if (link && !undecidedLinks.has(link)) sendAttempt(link);
        } else if (undecidedLinks.size === 0) {
          finishCommand(lastRefusal);
        } else if (elapsedTime > RESULT_TIMEOUT_MS) {
          finishCommand(NO_RESULT);
        }
      };
      const timer = setInterval(advanceCommand, RETRY_INTERVAL_MS);
      if (body.request_id) this.#finishersByRequestId.set(body.request_id, finishCommand);
      advanceCommand();
    });
  }
}
