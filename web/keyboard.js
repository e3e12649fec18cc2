// A shortcut clicks the button that lists it in aria-keyshortcuts, so it has the same guards.

import { isFormControl } from "./dom.js";

/** @param {KeyboardEvent} event */
function findButton(event) {
  if (event.ctrlKey || event.altKey || event.metaKey) return null;
  const shortcut = (event.shiftKey ? "Shift+" : "") + (event.key === " " ? "Space" : event.key);
  const button = document.querySelector(`[aria-keyshortcuts~="${CSS.escape(shortcut)}" i]`);
  const isDialogOpen = Boolean(document.querySelector("dialog[open]"));
  // Only Escape types nothing. No surface has a space in its name, so GO works in the search field.
  if (isFormControl(event.target))
    return event.key === "Escape" || (shortcut === "Space" && !isDialogOpen) ? button : null;
  return !isDialogOpen || button?.matches("#panic, #mute") ? button : null;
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
    // These dialogs are not modal, so that the buttons for panic and mute stay usable.
    if (event.key === "Escape") {
      for (const dialog of document.querySelectorAll("dialog")) {
        if (!dialog.matches(":modal")) dialog.close();
      }
    }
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
