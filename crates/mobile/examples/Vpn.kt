// A Linux VPN on the library: VpnKt FOLDER [INVITATION]. It needs root, and runs until its input ends.

import com.sun.jna.Library
import com.sun.jna.Native
import tollgate.Options
import tollgate.SocketProtector
import tollgate.Tollgate
import tollgate.TollgateException
import tollgate.TunOptions

const val O_RDWR = 2
const val SOL_SOCKET = 1
const val SO_MARK = 36
const val TUNSETIFF = 0x400454CAL
const val MARK = 7

interface Libc : Library {
    fun open(path: String, flags: Int): Int
    fun ioctl(descriptor: Int, request: Long, argument: ByteArray): Int
    fun setsockopt(socket: Int, level: Int, name: Int, value: IntArray, size: Int): Int
}

val libc: Libc = Native.load("c", Libc::class.java)

/** On Android, this is VpnService.protect. */
object Marker : SocketProtector {
    override fun protect(socket: Int) = libc.setsockopt(socket, SOL_SOCKET, SO_MARK, intArrayOf(MARK), 4) == 0
}

fun ip(command: String) = check(ProcessBuilder(listOf("ip") + command.split(" ")).start().waitFor() == 0)

fun main(arguments: Array<String>) {
    val client = Tollgate(Options(folder = arguments[0], invitation = arguments.getOrNull(1)), Marker)

    // On Android, VpnService.Builder does all of this.
    val tun = libc.open("/dev/net/tun", O_RDWR)
    val tunWithNoHeader = byteArrayOf(0x01, 0x10)
    check(libc.ioctl(tun, TUNSETIFF, ("example0".toByteArray().copyOf(16) + tunWithNoHeader).copyOf(40)) == 0)
    ip("link set example0 mtu 9000 up")
    ip("address add 198.18.0.1 dev example0")
    ip("route add default dev example0 table $MARK")
    ip("rule add not fwmark $MARK lookup $MARK")
    try {
        client.carry(tun, TunOptions(bypass = listOf("domestic.example")))
        println("carrying: ${client.status()}")
        for (link in generateSequence(::readlnOrNull)) {
            try {
                client.redeem(link)
                println("redeemed")
            } catch (error: TollgateException) {
                println("refused: ${error.message}")
            }
        }
    } finally {
        client.stop()
        client.close()
        ip("rule del not fwmark $MARK lookup $MARK")
    }
}
