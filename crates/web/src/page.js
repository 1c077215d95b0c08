// Keeps the page current. Parts that did not change are left alone, and so is what is being typed or was unfolded.
const EVERY_MS = 2000;

async function refresh() {
  const status = document.getElementById("status");
  try {
    const answer = await fetch(location.href, { signal: AbortSignal.timeout(5 * EVERY_MS) });
    const fresh = new DOMParser().parseFromString(await answer.text(), "text/html");
    localise(fresh);
    status.innerHTML = fresh.getElementById("status").innerHTML;
    update(document.querySelector("main"), fresh.querySelector("main"));
  } catch {
    status.innerHTML = '<span class="badge bad"></span>';
    status.firstChild.textContent = status.dataset.offline;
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
    if (!document.hidden && getSelection().isCollapsed) await refresh();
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

document.addEventListener("submit", ({ target }) => target.classList.add("sent"));

// The Back button may bring a page from memory. Its forms have been sent, so they would only show their results again.
addEventListener("pageshow", ({ persisted }) => persisted && location.reload());

localise(document);
if (document.getElementById("status")) schedule();
