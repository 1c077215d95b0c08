//! A witness that lies.
#[tokio::main]
async fn main() {
    let path = std::env::args().next_back().unwrap();
    let config = tollgate_witness::Config::load(path.as_ref()).unwrap();
    tollgate_witness::start(&config).unwrap().run_until(std::future::pending()).await.unwrap();
}
