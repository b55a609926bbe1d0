// Runs the application in Node.js. Each line of input is the JSON of a method's name and argument, and gets the state as a line.

import { createInterface } from "node:readline";
import * as client from "./client/index.js";
import { startApplication } from "./application.js";

const [url, token, failureCount] = process.argv.slice(2);
const application = await startApplication(client, url, token, Number(failureCount));
for await (const line of createInterface({ input: process.stdin })) {
  const [method, argument] = JSON.parse(line);
  application[method](argument);
  console.log(JSON.stringify(application.getState()));
}
process.exit();
