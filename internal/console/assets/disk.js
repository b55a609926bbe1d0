// The hyperbolic disk: this relay's route entries and links, and a traced route.
//
// Real radii lie within a few units of the rim, where a Poincaré disk would show them as one
// circle. The radial axis is therefore stretched over the range that is present; angles are exact.

import { createElement, createShape, findElement } from "./dom.js";

const plotRadius = 250;
const innerShare = 0.3, outerShare = 0.95; // of plotRadius, for the smallest and the largest radius
const maxDrawnLinks = 150;

const convertPolar = (distance, angle) => ({ x: distance * Math.cos(angle), y: -distance * Math.sin(angle) });

function createScale(addresses) {
  const radii = addresses.map((address) => address.radius);
  const maximum = Math.max(...radii), minimum = Math.min(...radii, maximum - 1);
  const scaleRadius = (radius) => plotRadius * (innerShare + (outerShare - innerShare) * (radius - minimum) / (maximum - minimum));
  return { minimum, maximum, scaleRadius, projectAddress: ({ radius, angle }) => convertPolar(scaleRadius(radius), angle) };
}

// Returns the arc through two points whose circle meets the boundary at right angles.
function createGeodesic(from, to, className) {
  const cross = from.x * to.y - from.y * to.x;
  const [fromPower, toPower] = [from, to].map(({ x, y }) => (x * x + y * y + plotRadius ** 2) / 2);
  const radius = Math.hypot((fromPower * to.y - toPower * from.y) / cross - from.x, (toPower * from.x - fromPower * to.x) / cross - from.y);
  const segment = Math.abs(cross) < 1 ? "L" : `A ${radius} ${radius} 0 0 ${cross < 0 ? 1 : 0}`;
  return createShape("path", { class: className, d: `M ${from.x} ${from.y} ${segment} ${to.x} ${to.y}` });
}

function createGrid({ minimum, maximum, scaleRadius }) {
  return [0, 1 / 3, 2 / 3].flatMap((share) => {
    const radius = minimum + share * (maximum - minimum);
    return [
      createShape("circle", { class: "grid", r: scaleRadius(radius) }),
      createShape("text", { y: 9 - scaleRadius(radius) }, `r = ${radius.toFixed(1)}`),
    ];
  });
}

// Returns one arc for each peer, from origin to the peer's most central account.
function createLinks(origin, routes, { projectAddress }) {
  const remote = routes.filter((route) => route.kind !== "hosted").sort((a, b) => a.radius - b.radius);
  return [...Map.groupBy(remote, (route) => route.relay_id).values()].slice(0, maxDrawnLinks)
    .map(([route]) => createGeodesic(projectAddress(origin), projectAddress(route), route.kind));
}

function createPoint(route, { projectAddress }, selectAccount) {
  const { x, y } = projectAddress(route);
  const attributes = { class: `point ${route.kind}`, cx: x, cy: y, r: route.kind === "hosted" ? 4 : 2.6, click: () => selectAccount(route.account) };
  return createShape("circle", attributes, createShape("title", {}, `${route.account}: radius ${route.radius.toFixed(2)}, angle ${route.angle.toFixed(4)}`));
}

// A route starts at the hosted account that is closest to the target. A dashed arc joins origin to it.
function createRoute(origin, hops, { projectAddress }) {
  const arcs = hops.slice(1).map((hop, index) => createGeodesic(projectAddress(hops[index]), projectAddress(hop), "route"));
  if (origin && origin.account !== hops[0]?.account) {
    const { x, y } = projectAddress(origin);
    if (hops[0]?.index === 0) arcs.push(createGeodesic({ x, y }, projectAddress(hops[0]), "route same-relay"));
    arcs.push(createShape("text", { class: "hop-label", x, y: y + (y < 0 ? -14 : 14) }, origin.account));
  }
  const meanY = hops.reduce((sum, hop) => sum + projectAddress(hop).y, 0) / hops.length;
  return arcs.concat(hops.map((hop) => {
    const { x, y } = projectAddress(hop);
    const isEndpoint = hop.account === origin?.account || hop === hops.at(-1);
    return createShape("g", {},
      createShape("circle", { class: "point route", cx: x, cy: y, r: 9 }),
      createShape("text", { class: "hop-index", x, y }, hop.index),
      isEndpoint ? createShape("text", { class: "hop-label", x, y: y + (y < meanY ? -20 : 20) }, hop.account) : null);
  }));
}

function createHopRow(hop, index) {
  const cells = hop.relay_id
    ? [hop.relay_id.slice(0, 8), hop.account, hop.epoch, hop.mode, hop.radius ? hop.remaining_distance.toFixed(2) : "", `${hop.elapsed_ms.toFixed(1)} ms`]
    : ["no reply", "", "", "", "", ""];
  return createElement("tr", {}, ...[index, ...cells].map((cell) => createElement("td", {}, cell)));
}

// Draws view.table (a route table), view.home (the signed-in account's address) and view.trace,
// any of which may be absent.
export function renderDisk({ table, home, trace }, selectAccount) {
  const routes = table?.routes ?? (home ? [{ ...home, kind: "hosted" }] : []);
  const hops = trace?.hops ?? [];
  const locatedHops = hops.map((hop, index) => ({ ...hop, index })).filter((hop) => hop.radius > 0);
  const origin = home ?? routes.find((route) => route.kind === "hosted");
  const addresses = [...routes, ...locatedHops, ...(origin ? [origin] : [])];
  const scale = createScale(addresses);
  findElement("#plot").replaceChildren(
    createShape("circle", { class: "boundary", r: plotRadius }),
    ...(addresses.length > 0 ? createGrid(scale) : []),
    ...(origin ? createLinks(origin, routes, scale) : []),
    ...routes.map((route) => createPoint(route, scale, selectAccount)),
    ...createRoute(origin, locatedHops, scale));
  findElement("#disk-caption").textContent = table
    ? `${table.routes.length} of ${table.total} route entries; radial axis stretched. Click a point to trace it.`
    : "Sign in with the admin token to see this relay's links.";
  findElement("#hops").hidden = hops.length === 0;
  findElement("#hops tbody").replaceChildren(...hops.map(createHopRow));
}
