//! Serving the wallet for browsers to a local cluster's own machine.
//!
//! Whoever serves that page can steal phrases, so a gateway never serves it to other machines.

use std::path::{Component, Path, PathBuf};
use std::{env, fs, io};

use axum::Router;
use axum::extract::Path as Asked;
use axum::http::StatusCode;
use axum::http::header::{CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS};
use axum::response::IntoResponse;
use axum::routing::get;
use veil_rpc::Role;

use crate::files::media_type;
use crate::listing::Listing;

/// Its path on a gateway's HTTP port.
pub const PATH: &str = "/wallet/";
const INDEX: &str = "index.html";
const NODES: &str = "nodes.txt";

/// The folder that `VEIL_BROWSER_WALLET` names, or else `browser-wallet` beside this program.
pub fn bundle() -> Option<PathBuf> {
    let beside = || Some(env::current_exe().ok()?.with_file_name("browser-wallet"));
    let folder = env::var_os("VEIL_BROWSER_WALLET").map(PathBuf::from).or_else(beside)?;
    folder.join(INDEX).is_file().then_some(folder)
}

/// Serves the bundle once it is there, for the nodes in the file `listing`.
pub fn routes(listing: PathBuf) -> Router {
    let serve = async move |name: Option<Asked<String>>| {
        let name = name.map_or(INDEX.into(), |Asked(name)| name);
        let media_type = media_type(&name);
        let Ok(Ok(contents)) = veil_host::blocking(move || read(&name, &listing)).await else {
            return StatusCode::NOT_FOUND.into_response();
        };
        // The page has the rest of its policy in itself, so that it holds on any host.
        let policy = (CONTENT_SECURITY_POLICY, "frame-ancestors 'none'");
        let headers = [(CONTENT_TYPE, media_type), (X_CONTENT_TYPE_OPTIONS, "nosniff"), policy];
        (headers, contents).into_response()
    };
    Router::new().route(PATH, get(serve.clone())).route(&format!("{PATH}{{*name}}"), get(serve))
}

fn read(name: &str, listing: &Path) -> io::Result<Vec<u8>> {
    let is_inside = Path::new(name).components().all(|part| matches!(part, Component::Normal(_)));
    let bundle = bundle().filter(|_| is_inside).ok_or(io::ErrorKind::NotFound)?;
    if name != NODES {
        return fs::read(bundle.join(name));
    }
    let urls = Listing::parse(&fs::read(listing)?)?.nodes.into_iter().flat_map(|node| node.url);
    let public = urls.filter(|url| matches!(url.role(), Role::Ledger | Role::Gateway));
    Ok(String::from_iter(public.map(|url| format!("{url}\n"))).into())
}
