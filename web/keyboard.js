// A shortcut clicks the button that lists it in aria-keyshortcuts, so it has the same guards.

/** @param {KeyboardEvent} event */
function findButton(event) {
  if (event.ctrlKey || event.altKey || event.metaKey) return null;
  if (document.querySelector("dialog[open]")) return null;
  const shortcut = (event.shiftKey ? "Shift+" : "") + (event.key === " " ? "Space" : event.key);
  return document.querySelector(`[aria-keyshortcuts~="${CSS.escape(shortcut)}" i]`);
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
  // Releasing Space would click the focused button as well as GO.
  document.addEventListener("keyup", (event) => {
    if (findButton(event)) event.preventDefault();
  });
}
