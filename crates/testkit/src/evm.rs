//! A real EVM chain on loopback, by Foundry's `anvil`, with a token on it. `scripts/install-test-tools` installs that,
//! and Solidity's compiler.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use serde_json::{Value, json};
use tollgate_protocol::{ChainAddress, keccak};

/// A running chain. A block is final once two more follow it.
pub struct Evm {
    /// A token with 6 decimal places, whose calls return nothing, as Tether's do.
    pub token: ChainAddress,
    address: String,
    anvil: Child,
}

impl Evm {
    /// Somebody's wallet. It has gas, and [`Self::FUNDS`] of the token.
    pub const WALLET: ChainAddress = ChainAddress([0x11; 20]);
    /// In the token's smallest units.
    pub const FUNDS: u128 = 1_000_000_000;

    /// Starts a chain that makes a block for each transaction.
    pub fn start() -> Self {
        let flags =
            "--host 127.0.0.1 --port 0 --slots-in-an-epoch 1 --auto-impersonate --accounts 1";
        let anvil = Command::new("anvil").args(flags.split(' ')).stdout(Stdio::piped()).spawn();
        let mut anvil = anvil.expect("this test needs anvil; run scripts/install-test-tools");
        let mut lines =
            BufReader::new(anvil.stdout.take().expect("it is piped")).lines().map_while(Result::ok);
        let address = lines.find_map(|line| Some(line.strip_prefix("Listening on ")?.to_owned()));
        std::thread::spawn(move || lines.for_each(drop));
        let mut evm =
            Self { token: ChainAddress::default(), address: address.expect("anvil starts"), anvil };
        evm.give_gas(Self::WALLET);
        evm.token = evm.deploy_token();
        evm.mint(Self::WALLET, Self::FUNDS);
        evm
    }

    /// Its JSON-RPC address.
    pub fn url(&self) -> String {
        format!("http://{}", self.address)
    }

    /// Makes a call that must succeed.
    pub fn rpc(&self, method: &str, params: Value) -> Value {
        let body =
            json!({ "jsonrpc": "2.0", "id": 1, "method": method, "params": params }).to_string();
        let post = || {
            let mut stream = TcpStream::connect(&self.address)?;
            let head = format!(
                "POST / HTTP/1.0\r\nContent-Type: application/json\r\nContent-Length: {}",
                body.len()
            );
            stream.write_all(format!("{head}\r\n\r\n{body}").as_bytes())?;
            let mut response = String::new();
            stream.read_to_string(&mut response)?;
            anyhow::Ok(serde_json::from_str::<Value>(
                response.split_once("\r\n\r\n").unwrap_or_default().1,
            )?)
        };
        let mut answer = post().expect("anvil answers");
        assert_eq!(answer["error"], Value::Null, "{method}");
        answer["result"].take()
    }

    /// Sends a transaction from [`Self::WALLET`], and says whether it succeeded.
    pub fn send(&self, to: ChainAddress, data: &str) -> bool {
        self.transact(Some(to), data)["status"] == "0x1"
    }

    /// Another such token.
    pub fn deploy_token(&self) -> ChainAddress {
        let receipt = self.transact(None, include_str!("evm/Token.hex").trim());
        serde_json::from_value(receipt["contractAddress"].clone()).expect("it is deployed")
    }

    /// Gives an address 10 of the chain's coin.
    pub fn give_gas(&self, to: ChainAddress) {
        self.rpc("anvil_setBalance", json!([to, format!("{:#x}", 10u128.pow(19))]));
    }

    /// Makes new tokens.
    pub fn mint(&self, to: ChainAddress, units: u128) {
        assert!(self.send(self.token, &call("mint(address,uint256)", to, units)));
    }

    /// Makes a plain transfer from [`Self::WALLET`].
    pub fn pay(&self, to: ChainAddress, units: u128) {
        assert!(self.send(self.token, &call("transfer(address,uint256)", to, units)));
    }

    /// An address's tokens.
    pub fn tokens(&self, of: ChainAddress) -> u128 {
        let read = json!({ "to": self.token, "data": call("balanceOf(address)", of, 0) });
        number(&self.rpc("eth_call", json!([read, "latest"])))
    }

    /// Makes all blocks so far final.
    pub fn finalize(&self) {
        self.rpc("anvil_mine", json!([2]));
    }

    /// Puts the chain's clock forward, and makes that final.
    pub fn skip(&self, ms: u64) {
        self.rpc("evm_increaseTime", json!([ms / 1000]));
        self.rpc("anvil_mine", json!([3]));
    }

    fn transact(&self, to: Option<ChainAddress>, data: &str) -> Value {
        let data = format!("0x{}", data.trim_start_matches("0x"));
        let hash = self.rpc(
            "eth_sendTransaction",
            json!([{ "from": Self::WALLET, "to": to, "data": data, "gas": "0x300000" }]),
        );
        loop {
            match self.rpc("eth_getTransactionReceipt", json!([hash])) {
                Value::Null => std::thread::sleep(std::time::Duration::from_millis(2)),
                receipt => return receipt,
            }
        }
    }
}

impl Drop for Evm {
    fn drop(&mut self) {
        self.anvil.kill().and_then(|()| self.anvil.wait()).ok();
    }
}

/// The data of a call whose arguments are an address and a number.
pub fn call(function: &str, address: ChainAddress, number: u128) -> String {
    format!(
        "0x{}{:0>64}{number:064x}",
        hex::encode(&keccak(function.as_bytes())[..4]),
        hex::encode(address.0)
    )
}

/// Checks that the file `NAME.hex` beside a Solidity source has what `scripts/compile-contract` makes of it.
pub fn assert_compiles_to_its_bytecode(source: &str, name: &str) {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let source = root.join(source);
    let compiled =
        Command::new(root.join("scripts/compile-contract")).arg(&source).arg(name).output();
    let compiled = compiled.expect("this test needs Node.js; run scripts/install-test-tools");
    assert_eq!(String::from_utf8_lossy(&compiled.stderr), "");
    let committed =
        std::fs::read(source.with_file_name(format!("{name}.hex"))).expect("it is committed");
    assert!(compiled.stdout == committed, "{name}.hex does not come from its source");
}

fn number(quantity: &Value) -> u128 {
    let digits = quantity.as_str().unwrap_or_default().trim_start_matches("0x");
    u128::from_str_radix(digits, 16).expect("a number")
}
