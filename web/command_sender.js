import { generateHexString } from "./identity.js";

/** A command is neither sent nor accepted by a node later than this after the key press. */
const SEND_TIMEOUT_MS = 1000;
/** A voter answers within 2 s. */
const RESULT_TIMEOUT_MS = SEND_TIMEOUT_MS + 2000;
const RETRY_INTERVAL_MS = 50;
/** A sink command takes its second route after this time, when its first attempt has expired. */
const FIRST_ROUTE_TIMEOUT_MS = 400;
/** A voter mutes if a panic is late, but cannot if it never receives the panic. */
const PANIC_MUTE_DELAY_MS = 300;
/** A status that arrives this long after a result has the command's effect. */
const STATUS_DELAY_MS = 200;

/** These logged commands never wait: the first two cancel those before them with the third. */
const URGENT_PATHS = ["/v1/panic", "/v1/stop", "/v1/cancel"];
/** These commands cannot undo a Stop or a panic, so they are not cancelled. */
const UNCANCELLED_PATHS = [...URGENT_PATHS, "/v1/chase/disarm"];

/** @typedef {import("./node_link.js").NodeLink} NodeLink */
/** @typedef {{request_id?: string, list?: string, [field: string]: unknown}} CommandBody */

/**
 * @typedef {object} Command
 * @property {string} path
 * @property {CommandBody} body Only a logged command has a request_id.
 * @property {number} startTime Its timeouts count from here.
 * @property {number} pressTime Its order counts from here. Earlier for the mute of a panic.
 * @property {Set<NodeLink>} undecidedLinks The links with an attempt that was not refused.
 * @property {CommandResult} lastRefusal
 * @property {boolean} isSuperseded A later command has ended its retries.
 * @property {(result: CommandResult) => void} resolve
 */

/** @type {CommandResult} */
const NOT_SENT = { status: "refused", message: "No node is reachable, so it was not sent." };
/** @type {CommandResult} */
const BLOCKED = {
  status: "refused",
  message: "An earlier command was not acknowledged, so it was not sent.",
};
/** @type {CommandResult} */
const CANCELLED = { status: "unconfirmed", message: "It is cancelled, unless it ran before." };
/** @type {CommandResult} */
const NO_RESULT = {
  status: "unconfirmed",
  message: "It may have run. Check the playhead and the command log before you repeat it.",
};

/**
 * Whether no other attempt can get a different result. This page names no asset or surface group,
 * so a request that is invalid on one node is invalid on all. A superseded command must not be
 * repeated, which would make it the latest.
 * @param {CommandResult} result
 */
function isFinal(result) {
  if (result.reason === "invalid_request" || result.reason === "superseded") return true;
  return result.status === "acknowledged" || Boolean(result.final || result.log_index);
}

/**
 * Whether the command, or another console's copy of it, was accepted.
 * @param {CommandResult} result
 */
function hasRun(result) {
  return result.status === "acknowledged" || result.reason === "duplicate_go";
}

/**
 * Gives "wall" for the player "wall-a", and "" for a mute or restore.
 * @param {CommandBody} body
 */
function getSurfaceName({ player }) {
  return String(player ?? "").slice(0, -2);
}

/**
 * Sends each command until it has a final result or SEND_TIMEOUT_MS has passed. No command may act
 * after a later one, so a logged command waits for the results of those before it. Only Stop and
 * Panic do not: they cancel them.
 */
export class CommandSender {
  /** From this page's panic until any console's panic or Stop has run, or this page restores. */
  isPanicOutstanding = false;
  /**
   * The commands without a result, oldest first.
   * @type {Set<Command>}
   */
  #commands = new Set();
  #lastResultTime = -Infinity;
  /** The end of the log at the last panic. A failover repeats the decisions before it. */
  #panicIndex = 0;
  /** Mutes for the oldest panic that is not acknowledged; 0 if there is none. */
  #muteTimer = 0;
  #connection;
  #consoleName;

  /**
   * @param {import("./cluster_connection.js").ClusterConnection} connection
   * @param {string} consoleName
   */
  constructor(connection, consoleName) {
    this.#connection = connection;
    this.#consoleName = consoleName;
    setInterval(() => this.#advanceCommands(), RETRY_INTERVAL_MS);
  }

  /**
   * Every attempt has the same request_id, so the command runs at most once.
   * @param {string} path
   * @param {CommandBody} fields
   */
  sendLoggedCommand(path, fields = {}) {
    const request_id = `web-${generateHexString(8)}`;
    return this.#addCommand(path, { request_id, console: this.#consoleName, ...fields });
  }

  sendStop() {
    this.#cancelLoggedCommands();
    return this.sendLoggedCommand("/v1/stop");
  }

  async sendPanic() {
    this.#cancelLoggedCommands();
    this.isPanicOutstanding = true;
    const pressTime = performance.now();
    this.#panicIndex = this.#connection.status?.last_index ?? 0;
    const sendMute = () => this.sendSinkCommand("/v1/mute", {}, pressTime);
    this.#muteTimer ||= setTimeout(sendMute, PANIC_MUTE_DELAY_MS);
    const result = await this.sendLoggedCommand("/v1/panic");
    if (hasRun(result)) {
      this.#cancelMute();
      this.isPanicOutstanding = false;
    }
    return result;
  }

  /**
   * A sink command never waits. It ends the retries that could undo it, including those of a panic,
   * for which a voter mutes.
   * @param {string} path
   * @param {{player?: string | null, drained?: boolean}} body
   */
  sendSinkCommand(path, body = {}, pressTime = performance.now()) {
    if (!body.player) this.#cancelMute();
    if (path === "/v1/restore") this.isPanicOutstanding = false;
    for (const command of this.#commands) {
      command.isSuperseded ||= command.body.request_id
        ? command.path === "/v1/panic" && path === "/v1/restore"
        : getSurfaceName(command.body) === getSurfaceName(body);
    }
    return this.#addCommand(path, body, pressTime);
  }

  /** Whether the connection's status has the effect of every logged command of this page. */
  isStatusCurrent() {
    const statusTime = performance.now() - this.#connection.getStatusAge();
    return (
      this.#listLoggedCommands().length === 0 && statusTime > this.#lastResultTime + STATUS_DELAY_MS
    );
  }

  /**
   * The decisions give the result if the response was lost.
   * @param {Decision[]} decisions
   */
  handleDecisions(decisions) {
    for (const decision of decisions) {
      const isStop = decision.verb === "panic" || decision.verb === "stop";
      if (isStop && hasRun(decision) && decision.log_index > this.#panicIndex)
        this.isPanicOutstanding = false;
    }
    for (const command of this.#listLoggedCommands()) {
      const decision = decisions.find(({ request_id }) => request_id === command.body.request_id);
      if (decision) this.#finishCommand(command, decision);
    }
  }

  #cancelLoggedCommands() {
    const commands = this.#listLoggedCommands().filter(
      ({ path }) => !UNCANCELLED_PATHS.includes(path),
    );
    for (const command of commands) this.#finishCommand(command, CANCELLED);
    for (const { body, undecidedLinks } of commands) {
      // An attempt may still be in transit. A cancel of itself has no effect but to take its id.
      const { request_id } = body;
      if (undecidedLinks.size > 0)
        this.sendLoggedCommand("/v1/cancel", { request_id, target_request_id: request_id });
    }
  }

  #cancelMute() {
    clearTimeout(this.#muteTimer);
    this.#muteTimer = 0;
  }

  #listLoggedCommands() {
    return [...this.#commands].filter(({ body }) => body.request_id);
  }

  /** @param {string} path @param {CommandBody} body @returns {Promise<CommandResult>} */
  #addCommand(path, body, pressTime = performance.now()) {
    return new Promise((resolve) => {
      this.#commands.add({
        path,
        body,
        startTime: performance.now(),
        pressTime,
        undecidedLinks: new Set(),
        lastRefusal: NOT_SENT,
        isSuperseded: false,
        resolve,
      });
      this.#advanceCommands();
    });
  }

  #advanceCommands() {
    for (const command of this.#commands) {
      const { path, body, undecidedLinks } = command;
      const elapsedTime = performance.now() - command.startTime;
      if (elapsedTime >= SEND_TIMEOUT_MS || command.isSuperseded) {
        if (undecidedLinks.size === 0) this.#finishCommand(command, command.lastRefusal);
        else if (elapsedTime > RESULT_TIMEOUT_MS) this.#finishCommand(command, NO_RESULT);
      } else if (!body.request_id) {
        this.#sendSinkAttempts(command, elapsedTime < FIRST_ROUTE_TIMEOUT_MS);
      } else if (URGENT_PATHS.includes(path) || command === this.#listLoggedCommands()[0]) {
        this.#sendAttempt(command, this.#connection.getActiveLink());
      } else {
        command.lastRefusal = BLOCKED;
      }
    }
  }

  /**
   * Only a mute is urgent enough to take both routes at once.
   * @param {Command} command
   * @param {boolean} isFirstRoute
   */
  #sendSinkAttempts(command, isFirstRoute) {
    const sinkLink = this.#connection.findSinkLink();
    const links = [sinkLink, this.#connection.getActiveLink()].filter(Boolean);
    const timeout = isFirstRoute ? FIRST_ROUTE_TIMEOUT_MS : SEND_TIMEOUT_MS;
    for (const link of command.path === "/v1/mute" ? links : [links.at(isFirstRoute ? 0 : -1)])
      this.#sendAttempt(command, link, timeout);
  }

  /** @param {Command} command @param {NodeLink} [link] */
  async #sendAttempt(command, link, timeout = SEND_TIMEOUT_MS) {
    const { path, body, startTime, pressTime, undecidedLinks } = command;
    if (!link || undecidedLinks.has(link)) return;
    undecidedLinks.add(link);
    const response = await link.sendPost(path, body, pressTime, startTime + timeout);
    const result = /** @type {CommandResult} */ (response?.body ?? NO_RESULT);
    if (isFinal(result)) {
      this.#finishCommand(command, result);
      this.#advanceCommands();
    } else if (result.status === "refused") {
      command.lastRefusal = result;
      undecidedLinks.delete(link);
    }
  }

  /** @param {Command} command @param {CommandResult} result */
  #finishCommand(command, result) {
    if (!this.#commands.delete(command)) return;
    command.resolve(result);
    const { request_id, list } = command.body;
    if (request_id) this.#lastResultTime = performance.now();
    if (!list || hasRun(result)) return;
    // They were pressed for a playhead that `command` has not reached.
    for (const later of this.#commands) {
      if (later.body.list === list) this.#finishCommand(later, BLOCKED);
    }
  }
}
