import { bindSingleClick, getElement, setAttribute, setEnabled, setText } from "./dom.js";
import { reportCommand, showFeedback } from "./feedback.js";

/** A second GO within this time is a contact bounce or a double click. */
const MIN_GO_INTERVAL_MS = 250;
/** Panic and Stop need a second press within this time. */
const CONFIRMATION_TIMEOUT_MS = 1500;

/**
 * Calls `runCommand` on the second press, or on the first with Shift. No dialog has to be read or
 * aimed at.
 * @param {string} id
 * @param {() => void} runCommand
 */
function bindConfirmedClick(id, runCommand) {
  const button = getElement(id);
  let timer = 0;
  button.addEventListener("click", (event) => {
    // A key that activates the focused button was not aimed at it, so its Shift confirms nothing.
    const isAimed = event.detail > 0 || !event.isTrusted;
    const confirmed = (event.shiftKey && isAimed) || button.classList.contains("confirming");
    button.classList.toggle("confirming", !confirmed);
    clearTimeout(timer);
    timer = setTimeout(() => button.classList.remove("confirming"), CONFIRMATION_TIMEOUT_MS);
    if (confirmed) runCommand();
  });
}

/** GO and the other buttons at the bottom of the page. */
export class Transport {
  /** @type {Status | undefined} */
  #status;
  #lastGoTime = -Infinity;
  #goPending = false;
  #sender;
  #cueList;

  /**
   * @param {import("./command_sender.js").CommandSender} sender
   * @param {import("./cue_list.js").CueList} cueList
   */
  constructor(sender, cueList) {
    this.#sender = sender;
    this.#cueList = cueList;
    getElement("go").addEventListener("click", () => this.#sendGo());
    bindSingleClick("back", () => {
      const expected_playhead_index = cueList.getList()?.playhead_index;
      cueList.sendCommand("Back", "/v1/back", { expected_playhead_index });
    });
    bindSingleClick("pause", () => {
      if (this.#status?.paused) this.#sendCommand("Resume", "/v1/resume");
      else this.#sendCommand("Pause", "/v1/pause");
    });
    bindSingleClick("chase", () => {
      if (this.#status?.chase_armed) this.#sendCommand("Disarm chase", "/v1/chase/disarm");
      else this.#sendCommand("Arm chase", "/v1/chase/arm");
    });
    getElement("mute").addEventListener("click", () =>
      reportCommand("Mute", sender.sendSinkCommand("/v1/mute")),
    );
    bindConfirmedClick("stop", () => reportCommand("Stop", sender.sendStop()));
    bindConfirmedClick("panic", () => reportCommand("Panic", sender.sendPanic()));
  }

  /**
   * @param {Status} status
   * @param {import("./main.js").Permissions} permissions
   */
  render(status, permissions) {
    this.#status = status;
    const list = this.#cueList.getList();
    const missingListLabel = status.show?.lists.length ? "Select a list" : "No show loaded";
    const emptyLabel = list ? "End of list" : status.show ? missingListLabel : "No voter";
    setText(getElement("next-number"), list?.next_cue?.number ?? "");
    setText(getElement("next-label"), list?.next_cue?.label ?? emptyLabel);
    setText(getElement("pause").children[0], status.paused ? "Resume" : "Pause");
    setAttribute(getElement("pause"), "data-lit", Boolean(status.paused));
    setText(getElement("chase").children[0], status.chase_armed ? "Disarm" : "Arm");
    setAttribute(getElement("mute"), "data-lit", status.muted);
    setEnabled(getElement("go"), permissions.loggedCommands && Boolean(list?.next_cue));
    for (const id of ["previous", "next", "back"])
      setEnabled(getElement(id), permissions.loggedCommands && Boolean(list));
    for (const id of ["pause", "chase", "stop"])
      setEnabled(getElement(id), permissions.loggedCommands);
    for (const id of ["mute", "panic"]) setEnabled(getElement(id), permissions.emergencyCommands);
  }

  /** @param {string} name @param {string} path */
  #sendCommand(name, path) {
    return reportCommand(name, this.#sender.sendLoggedCommand(path));
  }

  async #sendGo() {
    const shownCue = this.#cueList.getList()?.next_cue;
    if (!shownCue) return;
    // An operator who sees no reaction presses again, and does not mean the following cue.
    if (this.#goPending) {
      showFeedback("warning", "GO ignored: the previous GO has no result yet");
    } else if (performance.now() - this.#lastGoTime < MIN_GO_INTERVAL_MS) {
      showFeedback("warning", `GO ignored: within ${MIN_GO_INTERVAL_MS} ms of the previous GO`);
    } else {
      this.#lastGoTime = performance.now();
      this.#goPending = true;
      await this.#cueList.sendCommand("GO", "/v1/go", { expected_cue_number: shownCue.number });
      this.#goPending = false;
    }
  }
}
