import { adviseSinkStart } from "./advice.js";
import { getElement, setText, setVisible } from "./dom.js";

/** The layers have the effect of a panic this long after the status has. */
const PANIC_DELAY_FRAMES = 12;

/** The banner for a stage that is black without a mute: after a panic, or without a sink. */
export class StageBanner {
  isPanicked = false;
  /** The frame on which the status first had the panic. */
  #panicFrame = Infinity;

  /** @param {Status} status @param {Rig} rig @param {Layers | null} layers */
  render(status, rig, layers) {
    if (!status.panicked) this.#panicFrame = Infinity;
    else if (this.#panicFrame === Infinity) this.#panicFrame = status.show_frame ?? Infinity;
    // A cue that was scheduled after the panic does not end it in the status.
    const isPlaying =
      (layers?.show_frame ?? 0) > this.#panicFrame + PANIC_DELAY_FRAMES &&
      layers?.surfaces.some((surface) => surface.layers.length > 0);
    this.isPanicked = Boolean(status.panicked) && !isPlaying;
    setVisible(
      getElement("stage-banner"),
      !status.presenting || (this.isPanicked && !status.muted),
    );
    setText(getElement("stage-title"), status.presenting ? "Panic" : "Stage is dark");
    setText(
      getElement("stage-message"),
      status.presenting
        ? "Everything is stopped, and timecode is ignored. GO plays the next cue; Arm resumes the chase."
        : `As far as ${status.node} knows, no sink presents frames. ${adviseSinkStart(status, rig)}`,
    );
  }
}
