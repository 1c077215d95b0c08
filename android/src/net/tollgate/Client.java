package net.tollgate;

import android.content.Context;
import android.net.*;
import android.os.SystemClock;
import android.system.*;
import android.util.Log;
import java.io.*;
import java.util.*;
import org.json.*;

/** Keeps `tollgate-client --app` running, and speaks to it as docs/guides/apps.md says. */
abstract class Client extends Thread {
    private final ProcessBuilder command;
    private final LocalSocket bound = new LocalSocket();
    private final LocalServerSocket listener;
    private final FileDescriptor tun;
    private LocalSocket peer;
    private List<String> resolvers = Collections.emptyList();
    private volatile boolean isClosed;

    /** Gives the page's address, or null and the last line of a client that has ended. */
    abstract void show(String page, String lastLine);

    abstract void ended();

    Client(Context app, FileDescriptor tun) throws IOException {
        this.tun = tun;
        File folder = app.getNoBackupFilesDir();
        File socket = new File(folder, "app.socket");
        socket.delete();
        bound.bind(new LocalSocketAddress(socket.getPath(), LocalSocketAddress.Namespace.FILESYSTEM));
        listener = new LocalServerSocket(bound.getFileDescriptor());
        String program = app.getApplicationInfo().nativeLibraryDir + "/libtollgate.so";
        command = new ProcessBuilder(program, "--json", "--dir", folder + "/tollgate", "--app", socket.getPath());
        // The client cannot read Android's time zones. POSIX counts an offset westwards.
        int minutes = TimeZone.getDefault().getOffset(System.currentTimeMillis()) / 60000;
        String zone = "LOCAL" + (minutes > 0 ? "-" : "+") + Math.abs(minutes) / 60 + ":";
        command.environment().put("TZ", zone + String.format(Locale.ROOT, "%02d", Math.abs(minutes) % 60));
    }

    /** Android may kill a child process at any time. The TUN stays open meanwhile, so nothing leaks. */
    @Override public void run() {
        new Thread() {
            @Override public void run() {
                try {
                    while (true) greet(listener.accept());
                } catch (IOException shutDown) { /* The client has ended for good. */ }
            }
        }.start();
        while (!isClosed) {
            show(null, runOnce());
            if (!isClosed) SystemClock.sleep(2000);
        }
        try (LocalSocket last = bound) {
            Os.shutdown(last.getFileDescriptor(), OsConstants.SHUT_RDWR);
        } catch (Exception error) {
            Log.w("tollgate", error);
        }
        ended();
    }

    private String runOnce() {
        String last = "";
        try {
            Process child = command.redirectErrorStream(true).start();
            try (BufferedReader lines = new BufferedReader(new InputStreamReader(child.getInputStream(), "UTF-8"))) {
                for (String line; (line = lines.readLine()) != null; ) {
                    try {
                        show(new JSONObject(line).getString("page"), "");
                    } catch (JSONException logLine) {
                        last = line;
                    }
                }
            }
            return last + "\n(" + child.waitFor() + ")";
        } catch (IOException | InterruptedException error) {
            return error.toString();
        }
    }

    private synchronized void greet(LocalSocket socket) {
        hangUp();
        peer = socket;
        if (isClosed) hangUp(); else send(new FileDescriptor[] {tun});
    }

    synchronized void setResolvers(List<String> addresses) {
        resolvers = addresses;
        send(null);
    }

    /** The client finishes its uploads, pays what it owes, and ends. */
    synchronized void close() {
        isClosed = true;
        hangUp();
    }

    private void send(FileDescriptor[] descriptors) {
        if (peer == null) return;
        try {
            peer.setFileDescriptorsForSend(descriptors);
            String line = new JSONObject().put("resolvers", new JSONArray(resolvers)) + "\n";
            peer.getOutputStream().write(line.getBytes("UTF-8"));
        } catch (IOException | JSONException error) {
            hangUp();
        }
    }

    private void hangUp() {
        try (LocalSocket last = peer) {
            peer = null;
        } catch (IOException error) {
            Log.w("tollgate", error);
        }
    }
}
