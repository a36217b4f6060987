// Opens the console of the cluster that tests/clients/run started, in headless Chromium.
const { chromium } = require("playwright-core");

const urls = process.env.FRESHET_URLS.split(",");
const key = process.env.TURBOPUFFER_API_KEY;

const launch = () => chromium.launch({ executablePath: process.env.FRESHET_TEST_CHROMIUM, args: ["--disable-quic"] });

async function signIn(page, withKey = key) {
  await page.fill("#key", withKey);
  await page.press("#key", "Enter");
}

/** `body` may be JSON text, which can hold integers that JavaScript cannot. */
async function post(path, body, url = urls[0]) {
  const headers = { authorization: `Bearer ${key}` };
  const text = typeof body === "string" ? body : JSON.stringify(body);
  const response = await fetch(`${url}/v2/namespaces/${path}`, { method: "POST", headers, body: text });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

module.exports = { urls, key, launch, signIn, post };
