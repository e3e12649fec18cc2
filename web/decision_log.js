import { getElement, renderChildren, setAttribute, setIndication, setText } from "./dom.js";
import { describeResult, formatCode } from "./format.js";

const MAX_ROW_COUNT = 40;
const FIRING_VERBS = new Set(["go", "start", "goto", "back"]);
/** A decision has no field for these commands, so they are recognized by their generated ids. */
const SHOW_LOAD_ID = /^(initial-show$|show-[0-9a-f]{16})/;
const MEDIA_SWITCH_ID = /^media-cli-[0-9a-f]{16}$/;

/** @param {Decision} decision */
function formatCommand({ verb, cue_number = "", request_id }) {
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

  /** @param {Decision[]} decisions */
  addDecisions(decisions) {
    for (const decision of decisions) {
      if (decision.reason === "broadcast_copy") continue;
      // Each subscription starts by repeating earlier decisions.
      if (decision.log_index <= (this.#decisions[0]?.log_index ?? 0)) continue;
      this.#decisions = [decision, ...this.#decisions.slice(0, MAX_ROW_COUNT - 1)];
      const { verb, status, reason, list, cue_number } = decision;
      if (verb === "start_performance" && status !== "refused") this.#decisionsByCue.clear();
      if (FIRING_VERBS.has(verb ?? "") && reason !== "duplicate_go" && reason !== "unknown_cue") {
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

  render() {
    renderChildren(getElement("decisions"), this.#decisions, (row, decision) => {
      const [command, source, requested, assigned] = row.children;
      setText(command, formatCommand(decision));
      setText(source, decision.console);
      setText(requested, decision.requested_frame || "");
      setIndication(assigned, describeResult(decision));
      setAttribute(row, "title", decision.message ?? decision.request_id);
    });
  }
}
