import { formatCountdown } from "./format.js";

const MAX_ENDING_COUNT = 100;
/** The commands that can remove a waiting cue. A cancel has no verb. */
const ENDING_VERBS = new Set(["stop", "panic", "stop_cue", "goto", "back", "disarm_chase", null]);

/** @param {{list?: string, cue_number?: string}} cue */
function formatKey({ list, cue_number }) {
  return `${list}\n${cue_number}`;
}

/** Which list cues run, wait or were cancelled while they waited. */
export class CueActivity {
  /** @type {Map<string, ActiveCue>} */
  #activeCues = new Map();
  /** @type {Layers | null} */
  #layers = null;
  /** The frame of `#activeCues`. */
  #frame = 0;
  /**
   * The frames of the latest commands that can remove a waiting cue.
   * @type {number[]}
   */
  #endingFrames = [];
  /**
   * The cues that have stopped waiting after the first frame and by the second, which is before
   * they were due. The command that caused it may be reported earlier or later.
   * @type {Map<string, [number, number]>}
   */
  #endedWaits = new Map();

  /** @param {Decision[]} decisions */
  addDecisions(decisions) {
    for (const decision of decisions) {
      const { verb, status, description, assigned_frame = 0 } = decision;
      if (status === "refused" || description) continue;
      if (ENDING_VERBS.has(verb))
        this.#endingFrames = [...this.#endingFrames, assigned_frame].slice(-MAX_ENDING_COUNT);
      if (verb === "start_performance") this.#endedWaits.clear();
      const key = formatKey(decision);
      const lastFrame = this.#endedWaits.get(key)?.[1] ?? Infinity;
      if ((verb === "go" || verb === "start") && assigned_frame > lastFrame)
        this.#endedWaits.delete(key);
    }
  }

  /** @param {Layers | null} layers Null if they are unknown. */
  observeLayers(layers) {
    if (layers === this.#layers) return;
    this.#layers = layers;
    // Of a cue that runs and waits again, the later entry is the waiting one.
    const cues = new Map(layers?.cues.map((cue) => [formatKey(cue), cue]));
    const frame = layers?.show_frame ?? 0;
    for (const [key, { state, remaining_frames }] of this.#activeCues) {
      const dueFrame = this.#frame + (remaining_frames ?? Infinity);
      if (state === "waiting")
        this.#endedWaits.set(key, [this.#frame, Math.min(frame, dueFrame - 1)]);
    }
    for (const key of cues.keys()) this.#endedWaits.delete(key);
    this.#activeCues = cues;
    this.#frame = frame;
  }

  /**
   * @param {string} list
   * @param {string} cueNumber
   * @param {number} framesPerSecond
   * @returns {Indication | undefined}
   */
  describeCue(list, cueNumber, framesPerSecond) {
    const key = formatKey({ list, cue_number: cueNumber });
    const [after, last] = this.#endedWaits.get(key) ?? [0, 0];
    if (this.#endingFrames.some((frame) => frame > after && frame <= last))
      return { severity: "inactive", text: "cancelled" };
    const cue = this.#activeCues.get(key);
    if (!cue) return undefined;
    const frames = cue.remaining_frames;
    const time = frames === null ? "" : formatCountdown(frames, framesPerSecond);
    if (cue.state === "running") return { severity: "ok", text: time ? `-${time}` : "loop" };
    return { severity: "warning", text: time ? `in ${time}` : "waiting" };
  }
}
