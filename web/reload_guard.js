// A reload fetches the page from the node in the address bar, whatever its cache headers say. If
// that node is dead, the browser replaces a working console with an error page.

/** @param {KeyboardEvent} event */
function isReloadKey({ key, ctrlKey, metaKey }) {
  return key === "F5" || ((ctrlKey || metaKey) && key.toLowerCase() === "r");
}

/**
 * Loads the page from another node instead.
 * @param {import("./cluster_connection.js").ClusterConnection} connection
 * @param {string} token
 * @param {string} consoleName
 */
export function guardReloads(connection, token, consoleName) {
  let isLeaving = false;
  /** @param {string} origin */
  const loadPage = (origin) => {
    isLeaving = true;
    // sessionStorage belongs to one origin.
    location.replace(`${origin}/#${new URLSearchParams({ token, console: consoleName })}`);
  };
  addEventListener("keydown", (event) => {
    const origin = isReloadKey(event) && connection.findFallbackOrigin();
    if (!origin) return;
    event.preventDefault();
    loadPage(origin);
  });
  // A page cannot redirect the browser's own reload button. It can only ask for a confirmation.
  addEventListener("beforeunload", (event) => {
    if (!isLeaving && connection.findFallbackOrigin()) event.preventDefault();
  });
}
