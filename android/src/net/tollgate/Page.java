package net.tollgate;

import android.app.Activity;
import android.content.Intent;
import android.net.*;
import android.os.*;
import android.view.*;
import android.webkit.*;

/** Shows the client's own page, and hands it the links that the user taps. */
public final class Page extends Activity {
    private static Page open;
    private static String address;
    private static String status = "";
    private WebView view;
    private String link;

    /** Shows the page at this address, or else the text. */
    static void show(final String page, final String text) {
        new Handler(Looper.getMainLooper()).post(new Runnable() {
            @Override public void run() {
                if (page != null && page.equals(address)) return;
                address = page;
                status = text;
                if (open != null) open.load();
            }
        });
    }

    @Override protected void onCreate(Bundle saved) {
        super.onCreate(saved);
        getActionBar().setSubtitle(R.string.preview);
        view = new WebView(this);
        view.setWebViewClient(new WebViewClient());
        view.getSettings().setJavaScriptEnabled(true);
        view.getSettings().setAllowFileAccess(false);
        setContentView(view);
        open = this;
        if (saved == null) onNewIntent(getIntent()); else load();
    }

    @Override protected void onNewIntent(Intent intent) {
        link = intent.getDataString();
        // A user who comes back from copying an invitation finds the form as she left it.
        if (link != null || view.getUrl() == null) load();
        start();
    }

    private void load() {
        if (address == null) {
            view.loadDataWithBaseURL(null, status, "text/plain", "UTF-8", null);
            return;
        }
        Uri.Builder page = Uri.parse(address).buildUpon();
        if (link != null) page.path("/open").appendQueryParameter("link", link);
        link = null;
        view.loadUrl(page.toString());
    }

    private void start() {
        Intent consent = VpnService.prepare(this);
        if (consent == null) onActivityResult(0, RESULT_OK, null); else startActivityForResult(consent, 0);
    }

    @Override protected void onActivityResult(int request, int result, Intent unused) {
        if (result != RESULT_OK) return;
        startService(new Intent(this, Tunnel.class));
        if (Build.VERSION.SDK_INT >= 33) requestPermissions(new String[] {"android.permission.POST_NOTIFICATIONS"}, 0);
    }

    @Override public boolean onCreateOptionsMenu(Menu menu) {
        for (int item : new int[] {R.string.start, R.string.stop}) menu.add(0, item, 0, item);
        return true;
    }

    @Override public boolean onOptionsItemSelected(MenuItem item) {
        if (item.getItemId() == R.string.start) start(); else startService(new Intent(this, Tunnel.class).setAction(Tunnel.STOP));
        return true;
    }

    @Override protected void onDestroy() {
        if (open == this) open = null;
        view.destroy();
        super.onDestroy();
    }
}
