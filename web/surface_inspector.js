import {
  bindSingleClick,
  getElement,
  setAttribute,
  setEnabled,
  setIndication,
  setText,
} from "./dom.js";
import { reportCommand } from "./feedback.js";
import { describeSurface, formatCountdown, formatSlot } from "./format.js";
import { describeLayer } from "./layer_cache.js";

/** Indexed by slot. */
const DRAIN_BUTTON_IDS = ["drain-a", "drain-b"];

/** @param {Layers["surfaces"][number]} surface @param {number} framesPerSecond */
function describeLayers({ master, layers }, framesPerSecond) {
  const lines = [...layers].reverse().map((layer) => {
    const position = formatCountdown(layer.position_frames, framesPerSecond);
    const percent = Math.round(100 * layer.opacity * layer.level);
    return `L${layer.layer} ${describeLayer(layer, framesPerSecond)} at ${position}, ${percent}%`;
  });
  return master < 1 ? [`Master ${Math.round(100 * master)}%`, ...lines] : lines;
}

/** The details and commands of the selected surface. A command names what its button showed. */
export class SurfaceInspector {
  /** @type {SurfaceStatus | undefined} */
  #surface;
  /** @type {string[]} */
  #players = [];

  /** @param {import("./command_sender.js").CommandSender} sender */
  constructor(sender) {
    bindSingleClick("takeover", () => {
      const player = this.#surface?.standby;
      reportCommand(`Takeover by ${player}`, sender.sendSinkCommand("/v1/takeover", { player }));
    });
    for (const [slot, id] of DRAIN_BUTTON_IDS.entries()) {
      bindSingleClick(id, () => {
        const body = { player: this.#players[slot], drained: !this.#isDrained(slot) };
        const name = `${body.drained ? "Drain" : "Undrain"} ${body.player}`;
        reportCommand(name, sender.sendSinkCommand("/v1/drain", body));
      });
    }
    bindSingleClick("service", () => {
      const fields = { surface: this.#surface?.name, in_service: !this.#surface?.in_service };
      const name = `${fields.surface} ${fields.in_service ? "into" : "out of"} service`;
      reportCommand(name, sender.sendLoggedCommand("/v1/service", fields));
    });
  }

  /**
   * @param {Status} status
   * @param {Rig} rig
   * @param {number} surfaceIndex
   * @param {Layers | null} layers
   * @param {import("./main.js").Permissions} permissions
   */
  render(status, rig, surfaceIndex, layers, permissions) {
    const surface = status.surfaces[surfaceIndex];
    this.#surface = surface;
    this.#players = rig.surfaces[surfaceIndex].players;
    const { on_air, epoch, output } = surface;
    setText(getElement("surface-name"), surface.name);
    setIndication(getElement("surface-state"), describeSurface(surface, status));
    setText(
      getElement("surface-record"),
      on_air && output
        ? `${formatSlot(on_air)} on air · epoch ${epoch} · frame ${output.show_frame} · ` +
            `sequence ${output.cue_sequence}`
        : "No player on air",
    );
    const lines = layers
      ? describeLayers(layers.surfaces[surfaceIndex], rig.frames_per_second)
      : [];
    setText(getElement("surface-layers"), lines.join(" · "));
    setAttribute(getElement("surface-layers"), "title", lines.join("\n"));
    setEnabled(getElement("takeover"), permissions.sinkCommands && Boolean(surface.standby));
    for (const [slot, id] of DRAIN_BUTTON_IDS.entries()) {
      const verb = this.#isDrained(slot) ? "Undrain" : "Drain";
      setText(getElement(id), `${verb} ${formatSlot(this.#players[slot])}`);
      // A second drain would end the first, and put that player back on air.
      setEnabled(getElement(id), permissions.sinkCommands && !this.#isDrained(1 - slot));
    }
    setText(getElement("service"), surface.in_service ? "Out of service" : "Into service");
    setEnabled(getElement("service"), permissions.loggedCommands);
  }

  /** @param {number} slot */
  #isDrained(slot) {
    return Boolean(this.#surface?.drained?.includes(this.#players[slot]));
  }
}
