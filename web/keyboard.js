// A shortcut clicks the button that lists it in aria-keyshortcuts, so it has the same guards.

/** @param {KeyboardEvent} event */
function findButton(event) {
  if (event.ctrlKey || event.altKey || event.metaKey) return null;
  if (document.querySelector("dialog[open]")) return null;
  const shortcut = (event.shiftKey ? "Shift+" : "") + (event.key === " " ? "Space" : event.key);
  return document.querySelector(`[aria-keyshortcuts~="${CSS.escape(shortcut)}" i]`);
}

/**
 * Space, with any modifier, would click the focused button.
 * @param {KeyboardEvent} event
 */
function suppressSpace(event) {
  if (event.key === " " && !document.querySelector("dialog[open]")) event.preventDefault();
}

export function bindShortcuts() {
  document.addEventListener("keydown", (event) => {
    // Holding Enter would click the focused button repeatedly.
    if (event.repeat && event.key === "Enter") event.preventDefault();
    const button = findButton(event);
    if (!button) return;
    event.preventDefault();
    if (event.repeat || button.hasAttribute("disabled")) return;
    button.dispatchEvent(new MouseEvent("click", { shiftKey: event.shiftKey }));
  });
  // A clicked button must not take the focus, or Enter would repeat its command.
  document.addEventListener("mousedown", (event) => {
    const target = /** @type {Element} */ (event.target);
    if (!target.closest("button:not(.tile)") || target.closest("dialog")) return;
    event.preventDefault();
    if (document.activeElement instanceof HTMLElement) document.activeElement.blur();
  });
  document.addEventListener("keydown", suppressSpace);
  document.addEventListener("keyup", suppressSpace);
}
