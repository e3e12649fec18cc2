// Edits a show file as `GET /v1/show.toml` writes it: one block per table, and one key per line.

const CUE_HEADER = "[[lists.cues]]";

/** @typedef {Record<string, string>} CueFields The text of each field of the cue editor. */

/**
 * The export escapes strings as JSON does.
 * @param {string} block
 * @param {string} key
 */
function readKey(block, key) {
  const value = block.match(new RegExp(`(?:^|\\n)${key} = ([^\\n]*)`))?.[1] ?? "";
  return value.startsWith('"') ? String(JSON.parse(value)) : value;
}

/** @param {string} block @returns {CueFields} */
export function parseCue(block) {
  const [keys, actions = "]"] = block.split("\nactions = [");
  const names = [
    "number",
    "label",
    "timecode",
    "pre_wait",
    "continuation",
    "post_wait",
    "disabled",
  ];
  return {
    ...Object.fromEntries(names.map((name) => [name, readKey(keys, name)])),
    actions: actions.slice(0, -1).replaceAll("\n  ", "\n").trim(),
  };
}

/** @param {CueFields} fields */
export function formatCue({ actions, disabled, ...fields }) {
  const lines = Object.entries(fields)
    .filter(([name, value]) => name === "number" || value.trim())
    .map(([name, value]) => `${name} = ${JSON.stringify(value)}`);
  if (disabled) lines.push("disabled = true");
  // The comma after an action is optional here.
  const elements = actions.replace(/}[ \t]*$/gm, "},");
  return [CUE_HEADER, ...lines, `actions = [\n${elements}\n]`].join("\n");
}

/** @param {string} text @param {string} revision */
export function replaceRevision(text, revision) {
  return text.replace(/^base_revision = .*$/m, `base_revision = "${revision}"`);
}

/** The cues of one list of an export. */
export class ListText {
  /** One block per cue. Change it, and then call `formatShow`. */
  cues;
  #precedingBlocks;
  #followingBlocks;

  /** @param {string} text @param {string} listName */
  constructor(text, listName) {
    const blocks = text.trimEnd().split("\n\n");
    const start =
      blocks.findIndex(
        (block) => block.startsWith("[[lists]]") && readKey(block, "name") === listName,
      ) + 1;
    if (start === 0) throw new Error(`The show has no list "${listName}" any more.`);
    let end = start;
    while (blocks[end]?.startsWith(CUE_HEADER)) ++end;
    this.#precedingBlocks = blocks.slice(0, start);
    this.cues = blocks.slice(start, end);
    this.#followingBlocks = blocks.slice(end);
  }

  /** @param {string} number */
  findCue(number) {
    const index = this.cues.findIndex((block) => readKey(block, "number") === number);
    if (index < 0)
      throw new Error(`Conflict: another editor has removed or renumbered cue ${number}.`);
    return index;
  }

  formatShow() {
    return `${[...this.#precedingBlocks, ...this.cues, ...this.#followingBlocks].join("\n\n")}\n`;
  }
}
