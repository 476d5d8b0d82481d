//! The messages, clients and servers that the build makes from the `.proto` files.

pub mod building {
    tonic::include_proto!("veil.v1.building");
}

pub mod candles {
    tonic::include_proto!("veil.v1.candles");
}

pub mod custody {
    tonic::include_proto!("veil.v1.custody");
}

pub mod gateway {
    tonic::include_proto!("veil.v1.gateway");
}

pub mod ledger {
    tonic::include_proto!("veil.v1.ledger");
}

pub mod nodes {
    tonic::include_proto!("veil.v1.nodes");
}

pub mod orders {
    tonic::include_proto!("veil.v1.orders");
}

pub mod proving {
    tonic::include_proto!("veil.v1.proving");
}

pub mod sequencer {
    tonic::include_proto!("veil.v1.sequencer");
}

pub mod trading {
    tonic::include_proto!("veil.v1.trading");
}
