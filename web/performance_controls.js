import {
  bindSingleClick,
  getDialog,
  getElement,
  getInput,
  setEnabled,
  setText,
  setVisible,
} from "./dom.js";
import { reportCommand } from "./feedback.js";

/** A restore that has not been sent within this time is left to the operator. */
const RESTORE_TIMEOUT_MS = 3000;

/** The message of the mute banner and the label of its button, by the cause of the mute. */
const MUTE_TEXTS = {
  mute: ["Every output is black. Playback continues behind the mute.", "Restore outputs"],
  restart: [
    "The whole rig has restarted with its state intact. Resume, or start a new performance.",
    "Resume",
  ],
  panic: [
    "The panic has not run, so its clips still play behind the mute. Press Panic again.",
    "Show them again",
  ],
};

/** The mute banner, and the dialog that starts or ends a performance. */
export class PerformanceControls {
  #afterRestart = false;
  /** The outputs are restored from this frame, when the old layers are gone. */
  #restoreFrame = Infinity;
  #sender;

  /** @param {import("./command_sender.js").CommandSender} sender */
  constructor(sender) {
    this.#sender = sender;
    const dialog = getDialog("performance-dialog");
    bindSingleClick("restore", () => this.#restoreOutputs());
    bindSingleClick("performance", () => dialog.show());
    bindSingleClick("new-performance", () => dialog.show());
    // During a show, Enter after a name must not move every playhead to the top.
    getInput("performance-name").addEventListener("keydown", (event) => {
      if (event.key === "Enter" && !this.#afterRestart) event.preventDefault();
    });
    dialog.addEventListener("submit", ({ submitter }) => {
      if (submitter?.id === "start-performance") this.#startPerformance();
      if (submitter?.id === "end-performance") {
        reportCommand("End performance", sender.sendLoggedCommand("/v1/performance/end"));
      }
    });
  }

  /** @param {Status} status @param {import("./main.js").Permissions} permissions */
  render(status, permissions) {
    this.#afterRestart = status.mute_reason === "after_restart";
    const outputFrames = status.surfaces.flatMap(({ output }) => output?.show_frame ?? []);
    if (outputFrames.length > 0 && Math.min(...outputFrames) >= this.#restoreFrame) {
      this.#restoreFrame = Infinity;
      this.#restoreOutputs();
    }
    setVisible(getElement("mute-banner"), status.muted);
    const restartOrMute = this.#afterRestart ? "restart" : "mute";
    const [message, label] = MUTE_TEXTS[this.#sender.isPanicOutstanding ? "panic" : restartOrMute];
    setText(getElement("mute-message"), message);
    setText(getElement("restore"), label);
    setVisible(getElement("new-performance"), this.#afterRestart);
    setVisible(getElement("restart-note"), this.#afterRestart);
    setEnabled(getElement("restore"), permissions.sinkCommands && status.muted);
    setEnabled(getElement("new-performance"), permissions.loggedCommands);
    setEnabled(getElement("performance"), permissions.loggedCommands);
    if (!status.performance) return;
    const { number, name, running } = status.performance;
    const parts = [`Performance ${number}`, name, running ? "" : "ended"];
    setText(getElement("performance"), parts.filter(Boolean).join(" · "));
    setEnabled(getElement("end-performance"), running);
  }

  #restoreOutputs() {
    return reportCommand("Restore", this.#sender.sendSinkCommand("/v1/restore"));
  }

  async #startPerformance() {
    // The layers of the previous performance have survived the restart.
    if (this.#afterRestart) {
      const result = await reportCommand("Stop", this.#sender.sendStop());
      if (result.status !== "acknowledged") return;
    }
    const fields = { name: getInput("performance-name").value.trim() };
    const pendingResult = this.#sender.sendLoggedCommand("/v1/performance/start", fields);
    const result = await reportCommand("New performance", pendingResult);
    if (this.#afterRestart && result.status === "acknowledged") {
      this.#restoreFrame = result.assigned_frame ?? Infinity;
      setTimeout(() => {
        this.#restoreFrame = Infinity;
      }, RESTORE_TIMEOUT_MS);
    }
  }
}
