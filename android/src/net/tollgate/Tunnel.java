package net.tollgate;

import android.app.*;
import android.content.*;
import android.net.*;
import android.os.*;
import java.net.InetAddress;
import java.util.*;

/** The VPN and its notification. Its fields belong to the main thread. */
public final class Tunnel extends VpnService {
    static final String STOP = "net.tollgate.STOP";
    private final Handler main = new Handler(Looper.getMainLooper());
    private ParcelFileDescriptor tun;
    private Client client;
    private ConnectivityManager.NetworkCallback network;

    @Override public int onStartCommand(Intent intent, int flags, int id) {
        try {
            if (intent != null && STOP.equals(intent.getAction())) onRevoke();
            else if (client == null) start();
        } catch (Exception error) {
            finish(error.toString());
        }
        return START_STICKY;
    }

    @Override public void onRevoke() {
        main.post(new Runnable() {
            @Override public void run() { if (client == null) finish(""); else client.close(); }
        });
    }

    private void start() throws Exception {
        startForeground(1, notification());
        Page.show(null, getString(R.string.starting));
        tun = new Builder().setSession(getString(R.string.name)).setMtu(9000)
                .addAddress("198.18.0.1", 32).addAddress("fd74:6f6c:6c00::1", 128).addDnsServer("198.18.0.2")
                .addRoute("0.0.0.0", 0).addRoute("::", 0).addDisallowedApplication(getPackageName()).establish();
        if (tun == null) throw new SecurityException("the VPN is not allowed");
        final Client started = new Client(this, tun.getFileDescriptor()) {
            @Override void show(String page, String lastLine) {
                Page.show(page, getString(R.string.starting) + "\n\n" + lastLine);
            }

            @Override void ended() {
                main.post(new Runnable() { @Override public void run() { finish(""); } });
            }
        };
        ConnectivityManager.NetworkCallback watcher = new ConnectivityManager.NetworkCallback() {
            @Override public void onLinkPropertiesChanged(Network best, LinkProperties link) {
                List<String> resolvers = new ArrayList<>();
                for (InetAddress resolver : link.getDnsServers()) resolvers.add(resolver.getHostAddress());
                started.setResolvers(resolvers);
            }
        };
        // A request leaves VPNs out unless it says otherwise.
        NetworkRequest.Builder best = new NetworkRequest.Builder().addCapability(NetworkCapabilities.NET_CAPABILITY_INTERNET);
        getSystemService(ConnectivityManager.class).requestNetwork(best.build(), watcher);
        network = watcher;
        client = started;
        client.start();
    }

    private void finish(String why) {
        try (ParcelFileDescriptor last = tun) {
            if (network != null) getSystemService(ConnectivityManager.class).unregisterNetworkCallback(network);
        } catch (java.io.IOException error) {
            why += error;
        }
        tun = null;
        client = null;
        network = null;
        Page.show(null, getString(R.string.off) + "\n\n" + why);
        stopForeground(true);
        stopSelf();
    }

    /** Channels came with API 26, and Debian's classes are those of 23. */
    private Notification notification() throws ReflectiveOperationException {
        final int lowImportance = 2;
        Class<?> kind = Class.forName("android.app.NotificationChannel");
        Object channel = kind.getConstructor(String.class, CharSequence.class, int.class)
                .newInstance("vpn", getString(R.string.name), lowImportance);
        NotificationManager.class.getMethod("createNotificationChannel", kind)
                .invoke(getSystemService(NotificationManager.class), channel);
        int fixed = PendingIntent.FLAG_IMMUTABLE;
        PendingIntent stop = PendingIntent.getService(this, 0, new Intent(this, Tunnel.class).setAction(STOP), fixed);
        return Notification.Builder.class.getConstructor(Context.class, String.class).newInstance(this, "vpn")
                .setSmallIcon(R.drawable.icon).setContentTitle(getString(R.string.name))
                .setContentText(getString(R.string.preview))
                .setContentIntent(PendingIntent.getActivity(this, 0, new Intent(this, Page.class), fixed))
                .addAction(R.drawable.icon, getString(R.string.stop), stop).build();
    }
}
