// Keeps the page current. Parts that did not change are left alone, and so is what is being typed or was unfolded.
const EVERY_MS = 2000;

const badge = document.getElementById("status");
const isLive = "live" in badge.dataset;
// Anyone may take the node's port once it has stopped. The proof is never sent, so only the node can give it: see tab.rs.
const [tab, proof] = document.querySelector("meta[name=tab]").content.split(" ");
// A link or a form is waiting to hear from the node, or has just heard and is being let through.
let departure = null;

// The node's own answer. Without one, the page says why, and leads nowhere until there is one again.
async function ask(address) {
  let problem = badge.dataset.offline;
  try {
    const headers = { "Tollgate-Tab": tab };
    const answer = await fetch(address, { headers, signal: AbortSignal.timeout(5 * EVERY_MS) });
    if (answer.headers.get("Tollgate-Proof") === proof) {
      const text = await answer.text();
      document.body.classList.remove("gone");
      if (!isLive) badge.replaceChildren();
      return text;
    }
    // A web server in front of a node that is down answers for it.
    if (answer.status < 500) problem = badge.dataset.replaced;
    answer.body?.cancel();
  } catch {}
  document.body.classList.add("gone");
  show(problem);
  return null;
}

async function isNodeThere() {
  return (await ask("/page.css")) !== null;
}

function show(problem) {
  badge.innerHTML = '<span class="badge bad"></span>';
  badge.firstChild.textContent = problem;
}

async function refresh() {
  const text = await ask(location.href);
  if (text === null || departure) return;
  const fresh = new DOMParser().parseFromString(text, "text/html");
  if (!fresh.querySelector("#status[data-live]")) return show(badge.dataset.offline);
  localise(fresh);
  badge.innerHTML = fresh.getElementById("status").innerHTML;
  update(document.querySelector("main"), fresh.querySelector("main"));
}

// Holds a click or a submission back until the node has answered, and then repeats it.
async function hold(event, repeat) {
  if (event.defaultPrevented || departure === "cleared") return;
  event.preventDefault();
  if (departure) return;
  departure = "waiting";
  try {
    if (!(await isNodeThere())) return;
    departure = "cleared";
    repeat();
  } finally {
    departure = null;
  }
}

function update(shown, fresh) {
  for (const details of fresh.querySelectorAll("details[id]")) {
    details.open = document.getElementById(details.id)?.open ?? details.open;
  }
  if (shown.children.length !== fresh.children.length) return shown.replaceWith(fresh);
  [...fresh.children].forEach((part, place) => {
    const old = shown.children[place];
    if (old.isEqualNode(part) || old.querySelector("input:focus")) return;
    const scrolled = [...old.querySelectorAll(".scroll")].map((box) => box.scrollLeft);
    old.replaceWith(part);
    part.querySelectorAll(".scroll").forEach((box, index) => (box.scrollLeft = scrolled[index]));
  });
}

// Dates go in the page's language and calendar, and the reader's time zone.
function localise(page) {
  const style = { dateStyle: "medium", timeStyle: "short" };
  for (const time of page.querySelectorAll("time")) {
    time.textContent = new Date(time.dateTime).toLocaleString(document.documentElement.lang, style);
  }
}

function schedule() {
  setTimeout(async () => {
    if (!document.hidden) await (isLive && getSelection().isCollapsed ? refresh() : isNodeThere());
    schedule();
  }, EVERY_MS);
}

document.addEventListener("click", async ({ target: button }) => {
  const source = button.dataset.copy && document.getElementById(button.dataset.copy);
  if (!source) return;
  try {
    await navigator.clipboard.writeText(source.textContent);
    button.textContent = button.dataset.done;
  } catch {
    getSelection().selectAllChildren(source);
  }
});

document.addEventListener("click", (event) => {
  const link = event.target.closest("a[href]");
  if (link?.origin !== location.origin) return;
  // A click that opens another tab cannot be repeated, so it goes by the last answer.
  if (!(event.ctrlKey || event.metaKey || event.shiftKey)) hold(event, () => link.click());
  else if (document.body.classList.contains("gone")) event.preventDefault();
});

document.addEventListener("submit", (event) => {
  const { target: form, submitter } = event;
  if (event.defaultPrevented || departure === "cleared") form.classList.add("sent");
  hold(event, () => form.requestSubmit(submitter));
});

// The Back button may bring a page from memory. Its forms have been sent, so they would only show their results again.
addEventListener("pageshow", async ({ persisted }) => persisted && (await isNodeThere()) && location.reload());

localise(document);
schedule();
