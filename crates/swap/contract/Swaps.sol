// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity 0.8.39;

interface Token {
    function balanceOf(address owner) external view returns (uint256);
    function transfer(address to, uint256 amount) external returns (bool);
    function transferFrom(address from, address to, uint256 amount) external returns (bool);
}

/// Calls a token. Some return nothing when they succeed.
function move(Token token, bytes memory call) {
    (bool ran, bytes memory answer) = address(token).call(call);
    require(ran && (answer.length == 0 || abi.decode(answer, (bool))), "the token refused");
}

/// Holds one swap's tokens. Its address follows from the swap's terms, so it is paid before it exists.
contract Vault {
    address private immutable swaps = msg.sender;

    /// Token 0 is the chain's own coin.
    function pay(Token token, address to, uint256 amount) external {
        require(msg.sender == swaps);
        if (address(token) == address(0)) {
            (bool sent,) = to.call{value: amount}("");
            require(sent);
        } else {
            move(token, abi.encodeCall(Token.transfer, (to, amount)));
        }
    }
}

/// The chain's half of every swap of Tollgate credit. It has no owner and cannot be changed. Anyone may make any
/// call, since the terms alone say where the tokens go.
contract Swaps {
    struct Terms {
        /// The id of the lock on Tollgate's ledger, which commits to the whole order.
        bytes32 lock;
        uint256 chain;
        Token token;
        uint256 amount;
        /// The seller of credit, who is paid.
        address seller;
        /// The buyer of credit, who gets back whatever is not paid.
        address buyer;
        uint256 deadline;
        /// The SHA-256 of the preimage, if the seller has locked the credit first.
        bytes32 hash;
        /// Otherwise, the buyer's key. It signs that hash once the credit is locked.
        address signer;
    }

    /// By the hash of the terms. It is zero until the claim.
    mapping(bytes32 => bytes32) private preimages;

    event Claimed(bytes32 indexed lock, bytes32 preimage);

    /// Fills the vault from the caller's tokens. A plain transfer does too, but this is safe to repeat.
    function fund(Terms calldata terms) external {
        bytes32 id = requireOpen(terms);
        address vault = vaultOf(id);
        uint256 balance = terms.token.balanceOf(vault);
        require(balance < terms.amount, "already funded");
        move(terms.token, abi.encodeCall(Token.transferFrom, (msg.sender, vault, terms.amount - balance)));
        require(terms.token.balanceOf(vault) >= terms.amount, "the token takes a fee");
    }

    /// Pays the seller, and publishes the preimage that gives the buyer her credit.
    function claim(Terms calldata terms, bytes32 preimage, uint8 v, bytes32 r, bytes32 s) external {
        bytes32 id = requireOpen(terms);
        bytes32 hash = sha256(abi.encode(preimage));
        if (terms.signer == address(0)) {
            require(hash == terms.hash, "wrong preimage");
        } else {
            require(ecrecover(keccak256(abi.encode(id, hash)), v, r, s) == terms.signer, "no consent");
        }
        require(preimage != 0, "wrong preimage");
        preimages[id] = preimage;
        emit Claimed(terms.lock, preimage);
        open(id).pay(terms.token, terms.seller, terms.amount);
    }

    /// After the claim or the deadline, returns all that the vault has of any token, or with 0 of the chain's coin.
    function refund(Terms calldata terms, Token token) external {
        bytes32 id = keccak256(abi.encode(terms));
        require(preimages[id] != 0 || block.timestamp >= terms.deadline, "too early");
        address vault = vaultOf(id);
        open(id).pay(token, terms.buyer, address(token) == address(0) ? vault.balance : token.balanceOf(vault));
    }

    function inspect(Terms calldata terms) external view returns (uint256 balance, bytes32 preimage) {
        bytes32 id = keccak256(abi.encode(terms));
        return (terms.token.balanceOf(vaultOf(id)), preimages[id]);
    }

    function requireOpen(Terms calldata terms) private view returns (bytes32 id) {
        id = keccak256(abi.encode(terms));
        require(block.chainid == terms.chain, "wrong chain");
        require(block.timestamp < terms.deadline, "too late");
        require(preimages[id] == 0, "already claimed");
    }

    function open(bytes32 id) private returns (Vault) {
        address vault = vaultOf(id);
        return vault.code.length == 0 ? new Vault{salt: id}() : Vault(vault);
    }

    function vaultOf(bytes32 id) private view returns (address) {
        bytes32 code = keccak256(type(Vault).creationCode);
        return address(uint160(uint256(keccak256(abi.encodePacked(hex"ff", address(this), id, code)))));
    }
}
