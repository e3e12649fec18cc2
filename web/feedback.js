// The line beside GO, which reports this console's commands.

import { removeShellAdvice } from "./advice.js";
import { getElement, setAttribute, setIndication } from "./dom.js";
import { describeResult } from "./format.js";

let commandCount = 0;
/** The number of the latest command whose result was shown. No earlier result replaces it. */
let shownCommandNumber = 0;

/** @param {Severity} severity @param {string} text */
export function showFeedback(severity, text) {
  setIndication(getElement("feedback"), { severity, text });
  setAttribute(getElement("feedback"), "title", text);
}

/** @param {string} name @param {Promise<CommandResult>} pendingResult */
export async function reportCommand(name, pendingResult) {
  showFeedback("inactive", `${name}: sending`);
  const commandNumber = ++commandCount;
  const result = await pendingResult;
  if (commandNumber < shownCommandNumber) return result;
  shownCommandNumber = commandNumber;
  const subject = result.cue_number ? `${name} ${result.cue_number}` : name;
  const { severity, text } = describeResult(result);
  if (result.status === "acknowledged") {
    showFeedback(severity, `${subject}: ${result.assigned_frame ? "frame " : ""}${text}`);
  } else {
    const reason = result.reason ? `: ${text}` : "";
    showFeedback(
      severity,
      `${subject} ${result.status}${reason}. ${removeShellAdvice(result.message ?? "")}`,
    );
  }
  return result;
}
