//! Ports for processes that have yet to start.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};

use tokio::net::TcpSocket;

/// A loopback port that is bound but not listened on. The kernel gives it to nobody else, yet a
/// child can listen on it, so a restarted child always finds its address free.
pub struct Port {
    /// What the child is to listen on.
    pub address: SocketAddr,
    _reservation: TcpSocket,
    /// Two reservations can name one TCP port, but only the first gets the UDP port of that number.
    mark: Option<UdpSocket>,
}

impl Port {
    /// A port of the kernel's choice.
    pub fn any() -> io::Result<Self> {
        Self::exactly(0)
    }

    /// That port, unless it is in use or reserved, and then any other.
    pub(crate) fn preferably(number: u16) -> io::Result<Self> {
        Self::exactly(number).ok().filter(|port| port.mark.is_some()).map_or_else(Self::any, Ok)
    }

    pub(crate) fn exactly(number: u16) -> io::Result<Self> {
        let socket = TcpSocket::new_v4()?;
        socket.set_reuseaddr(true)?;
        socket.bind((Ipv4Addr::LOCALHOST, number).into())?;
        let address = socket.local_addr()?;
        Ok(Self { address, _reservation: socket, mark: UdpSocket::bind(address).ok() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_restarted_cluster_does_not_take_back_a_port_that_another_has_reserved() {
        let reserved = Port::any().unwrap();
        assert_ne!(Port::preferably(reserved.address.port()).unwrap().address, reserved.address);
        std::net::TcpListener::bind(reserved.address).unwrap();
    }
}
