import { removeShellAdvice } from "./advice.js";
import { getElement, renderChildren, setAttribute, setIndication, setText } from "./dom.js";
import { describeResult, formatCode } from "./format.js";

const MAX_ROW_COUNT = 40;
const FIRING_VERBS = new Set(["go", "start", "goto", "back"]);
/** A decision has no field for these commands, so they are recognized by their generated ids. */
const SHOW_LOAD_ID = /^(initial-show$|show-[0-9a-f]{16})/;
const MEDIA_SWITCH_ID = /^media-cli-[0-9a-f]{16}$/;

/** @param {Decision} decision */
function formatCommand({ verb, cue_number = "", request_id, description }) {
  if (description) return description.replace(/^(into |out of )?\w+/, (text) => text.toUpperCase());
  if (verb) return `${formatCode(verb).toUpperCase()} ${cue_number}`;
  if (SHOW_LOAD_ID.test(request_id)) return "LOAD SHOW";
  return MEDIA_SWITCH_ID.test(request_id) ? "ACTIVATE MEDIA" : request_id;
}

/** The latest commands of all consoles, and the last result of each list cue. */
export class DecisionLog {
  /**
   * Newest first.
   * @type {Decision[]}
   */
  #decisions = [];
  /** @type {Map<string, Decision>} */
  #decisionsByCue = new Map();
  #lastIndex = 0;
  /** @type {boolean | undefined} */
  #isMuted;

  /** @param {Decision[]} decisions */
  addDecisions(decisions) {
    for (const decision of decisions) {
      if (decision.reason === "broadcast_copy") continue;
      // Each subscription starts by repeating earlier decisions.
      if (decision.log_index <= this.#lastIndex) continue;
      this.#lastIndex = decision.log_index;
      this.#addRow(decision);
      const { verb, status, reason, list, cue_number } = decision;
      if (verb === "start_performance" && status !== "refused") this.#decisionsByCue.clear();
      const selectsNoCue = ["duplicate_go", "console_not_followed", "unknown_cue"].includes(
        reason ?? "",
      );
      if (FIRING_VERBS.has(verb ?? "") && !selectsNoCue) {
        this.#decisionsByCue.set(`${list}\n${cue_number}`, decision);
      }
    }
  }

  /**
   * @param {string} list
   * @param {string} cueNumber
   * @param {number} showIndex Decisions before this log index belong to another show.
   */
  findDecision(list, cueNumber, showIndex) {
    const decision = this.#decisionsByCue.get(`${list}\n${cueNumber}`);
    return decision && decision.log_index > showIndex ? decision : undefined;
  }

  /** @param {Decision} decision */
  #addRow(decision) {
    this.#decisions = [decision, ...this.#decisions.slice(0, MAX_ROW_COUNT - 1)];
  }

  /** @param {Status} status */
  render({ muted, show_frame }) {
    // A mute bypasses the log, so only the status shows it.
    if (muted !== (this.#isMuted ?? muted)) {
      this.#addRow({
        verb: muted ? "mute" : "restore",
        status: "acknowledged",
        request_id: "",
        log_index: 0,
        console: "",
        requested_frame: show_frame ?? 0,
      });
    }
    this.#isMuted = muted;
    renderChildren(getElement("decisions"), this.#decisions, (row, decision) => {
      const [command, source, requested, assigned] = row.children;
      setText(command.children[0], formatCommand(decision));
      setText(command.children[1], decision.description ? decision.request_id : "");
      setText(source, decision.console);
      setText(requested, decision.requested_frame || "");
      setIndication(assigned, describeResult(decision));
      setAttribute(row, "title", removeShellAdvice(decision.message ?? formatCommand(decision)));
    });
  }
}
