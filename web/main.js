import { ClusterConnection } from "./cluster_connection.js";
import { CommandSender } from "./command_sender.js";
import { CueActivity } from "./cue_activity.js";
import { CueList } from "./cue_list.js";
import { DecisionLog } from "./decision_log.js";
import {
  getDialog,
  getElement,
  getInput,
  setAttribute,
  setIndication,
  setText,
  setVisible,
} from "./dom.js";
import { renderHeader } from "./header.js";
import { renderHealth } from "./health.js";
import { loadIdentity, reloadWithToken } from "./identity.js";
import { bindShortcuts } from "./keyboard.js";
import { LayerCache } from "./layer_cache.js";
import { PerformanceControls } from "./performance_controls.js";
import { RehearsalClock } from "./rehearsal_clock.js";
import { guardReloads } from "./reload_guard.js";
import { ShowCache } from "./show_cache.js";
import { ShowEditor } from "./show_editor.js";
import { StageBanner } from "./stage_banner.js";
import { SurfaceInspector } from "./surface_inspector.js";
import { SurfaceWall } from "./surface_wall.js";
import { Transport } from "./transport.js";

/** @typedef {ReturnType<typeof getPermissions>} Permissions */

/**
 * Which buttons are enabled. Only mute and panic work on stale data.
 * @param {ClusterConnection} connection
 */
function getPermissions(connection) {
  const emergencyCommands = connection.welcome?.access === "operator";
  const sinkCommands = emergencyCommands && !connection.isStale();
  const loggedCommands = sinkCommands && Boolean(connection.status?.show);
  return { emergencyCommands, sinkCommands, loggedCommands };
}

/** @param {ClusterConnection} connection */
function renderStaleness(connection) {
  const stale = connection.isStale();
  setAttribute(document.body, "data-stale", stale);
  setVisible(getElement("stale-banner"), stale);
  if (!stale) return;
  setIndication(getElement("cluster-state"), { severity: "error", text: "No data" });
  setText(
    getElement("stale-message"),
    connection.status
      ? `No node has answered for ${Math.floor(connection.getStatusAge() / 1000)} s. ` +
          "The show may still be running. Check this device's network link."
      : "No connection. Open the page at the address of a voter, exactly as the cluster has it.",
  );
}

/** @param {string} token @param {string} consoleName */
function startConsole(token, consoleName) {
  let renderPending = false;
  const requestRender = () => {
    if (!renderPending) requestAnimationFrame(renderPage);
    renderPending = true;
  };
  const connection = new ClusterConnection(token, {
    handleChange: requestRender,
    handleDecisions: (decisions) => {
      sender.handleDecisions(decisions);
      decisionLog.addDecisions(decisions);
      cueActivity.addDecisions(decisions);
      requestRender();
    },
    handleUnauthorized: () => {
      setVisible(getElement("token-error"), true);
      getDialog("token-dialog").showModal();
    },
  });
  /** @type {CommandSender} */
  const sender = new CommandSender(connection, consoleName);
  const showCache = new ShowCache();
  const layerCache = new LayerCache();
  const decisionLog = new DecisionLog();
  const cueActivity = new CueActivity();
  const cueList = new CueList(sender, decisionLog, cueActivity, requestRender);
  const editor = new ShowEditor(connection, cueList, requestRender);
  const rehearsalClock = new RehearsalClock(connection, cueList);
  const stageBanner = new StageBanner();
  const wall = new SurfaceWall(requestRender);
  const inspector = new SurfaceInspector(sender);
  const transport = new Transport(sender, cueList);
  const performanceControls = new PerformanceControls(sender);
  bindShortcuts();
  guardReloads(connection, token, consoleName);

  function renderPage() {
    renderPending = false;
    const { welcome, status } = connection;
    if (welcome && status) {
      const permissions = getPermissions(connection);
      const show = showCache.getShow(connection);
      setAttribute(document.body, "data-access", welcome.access);
      setText(getElement("access"), welcome.access === "operator" ? "Operator" : "View only");
      const layers = layerCache.getLayers(connection);
      cueActivity.observeLayers(layers);
      cueList.render(status, welcome.rig, show, permissions);
      editor.render(permissions);
      rehearsalClock.render(show, cueList.getList(), permissions);
      wall.render(status, welcome.rig, layers);
      inspector.render(status, welcome.rig, wall.selectedIndex, layers, permissions);
      stageBanner.render(status, welcome.rig, layers);
      transport.render(status, permissions);
      performanceControls.render(status, permissions);
      decisionLog.render(status);
      renderHeader(
        status,
        welcome.rig,
        show,
        { isMoving: wall.isMoving, isPanicked: stageBanner.isPanicked },
        cueList.getList(),
      );
      renderHealth(status, welcome.rig, connection);
    }
    renderStaleness(connection);
  }
}

getDialog("token-dialog").addEventListener("close", () => reloadWithToken(getInput("token").value));
addEventListener("hashchange", () => location.reload());
const { token, consoleName } = loadIdentity();
if (token) startConsole(token, consoleName);
else getDialog("token-dialog").showModal();
